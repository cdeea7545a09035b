# B228: after the OIDs wrapped, vacuum did not find the free space again

**Found by** independent testing of the wraparound of OIDs.

**How it showed.** A table that was nine tenths empty grew by 1,769 pages after a handover and two vacuums.

**Cause.** A file counted as inherited if its number was below the boot's next OID.

**Fix.** It counts if it is in the boot's list of files, or in a database that has been copied since.

**Test.** `tests/bugs/history/free_space_stays_lost_after_oids_wrap.sh`, which fails at 1669b5b.

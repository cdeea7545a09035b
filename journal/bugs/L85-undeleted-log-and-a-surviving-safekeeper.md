# L85: a restore could not both undelete log and save a survivor's

**Found by** independent testing of [L23](L23-an-exchange-under-a-request.md)'s fix, which caused it.

**How it showed.** It took the bucket for an older copy, and advised taking the disk away.

**Cause.** The new look before the survivor's log is written read the bucket before anything was undeleted.

**Fix.** As for [L84](L84-a-lost-manifest-and-a-surviving-safekeeper.md), the bucket is first made what the survey saw.

**Test.** `tests/bugs/buckets/deleted_log_and_a_surviving_safekeeper.sh`, which failed before.

# L80: a restore preferred a deposed primary's last write

**Found by** independent testing of the fixes to `restore`.

**How it showed.** The one safekeeper that was left had a write that no other got. The pageservers had the next term's acknowledged commits. The dry run promised those, and the restore kept the write instead.

**Cause.** A hole in [L65's fix](L65-what-the-survivors-have.md). It asked only running pageservers about later terms, and a restore in a directory has stopped them by then.

**Fix.** The end of a survivor's log is also left out if any pageserver's layers go beyond what is known to be committed.

**Considered.** Comparing the two. A safekeeper gives that end out only once it is told that it is committed, which a second attempt would believe.

**Test.** `tests/bugs/rescue/restore_prefers_a_deposed_primarys_tail.sh`.

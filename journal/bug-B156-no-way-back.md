# B156: the backup before an upgrade was no way back

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** The old release could not read a backup that the new program had made of its stopped cluster.

**Cause.** `backup` encoded each manifest anew.

**Fix.** It keeps the stored bytes.

**Left.** A manifest that is large enough to have lists is still encoded anew.

**Test.** `tests/bugs/operator/backup_before_an_upgrade_is_no_way_back.sh`. It failed before the fix.

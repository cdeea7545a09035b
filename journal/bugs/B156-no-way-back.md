# B156: the backup before an upgrade was no way back

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** The old release could not read a backup that the new program had made of its stopped cluster.

**Cause.** `backup` encoded each manifest anew.

**Fix.** It keeps the stored bytes.

At first a manifest with lists was still encoded anew. Now the bytes that the survey read are kept with the manifest, and the backup has those and its lists, whatever its size. The script's second case has such a manifest.

**Test.** `tests/bugs/operator/backup_before_an_upgrade_is_no_way_back.sh`. It failed before the fix.

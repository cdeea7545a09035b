# L68: `restore --from` took a used bucket for its old backup

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A backup took the bucket's place, and the cluster went on. `restore --from` a copy of that bucket exited 0 with 1 row of 1,000.

**Cause.** `backup.json` stays in the bucket. Only `backup` asked whether a cluster had gone on there, and only by the epoch.

**Fix.** One test, `Backup::unused_in`, for `restore --from`, for `backup` and for a restore in place: no restore has been recorded there, and neither the manifest nor a run that no backup brought is beyond the index.
The second half is for a cluster that goes on with its safekeepers, and so with no restore.

**Considered.** Deleting the index in a restore. It leaves the buckets that have one already, and that case.

**Cost.** One listing of the backup's log.

**Test.** `tests/bugs/operator/restore_from_takes_a_used_bucket_for_its_old_backup.sh`. It failed before the fix.

# B89: a backup from before the last restore could not take the bucket's place

**Found by** the independent check of backups.

**How it showed.** `restore` said that `epochs/restores` was missing or older.

**Cause.** A configuration of a later epoch than the bucket's was taken to show a lost record.

**Fix.** Not if the bucket is [an unused backup](L68-a-used-bucket-as-a-backup.md). The new epoch comes after the configuration's, so no old node or disk passes for one of it.

**Test.** `tests/bugs/storage/older_backup_cannot_take_the_buckets_place.sh`. It failed before the fix.

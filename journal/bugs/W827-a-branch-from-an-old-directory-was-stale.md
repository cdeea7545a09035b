# W827: a branch or backup from an old directory was stale

**Found by** independent testing of the operator's tools.

**How it showed.** A cluster in S3 was stopped, and went on from another directory. In the old one, `branch create` gave the rows of the day of the stop, and `backup` lacked the last commits. Both succeeded.

**Cause.** The note of a clean stop is withdrawn when a node starts in that directory. It knows of no other.

**Fix.** Both commands hold the note against the bucket, and refuse if that has a later epoch or later log, or if a safekeeper or primary answers. The first form asked only the bucket, and independent testing showed a copied directory that passed until its first upload.

**Tests.** `restore/branch_from_an_old_directory_is_stale` and `restore/backup_from_a_copied_directory_is_stale`.

**Cost.** One more survey of the bucket. A cluster that has gone on with a copy of the safekeepers' disks, where it cannot be reached, keeps its epoch, and is noticed only from its first upload on.

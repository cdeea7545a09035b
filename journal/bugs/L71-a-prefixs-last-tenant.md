# L71: restores take the deleted log of the prefix's last tenant

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A cluster was restored into an emptied prefix of a versioned bucket. Its own restores then failed, or, after a stray deletion of `log/`, gave the earlier cluster's rows.

**Cause.** `restore/undelete.rs` admits any hidden run that ends before the manifest's position, whenever it was deleted.

**Fix.** One rule for this, [L73](L73-a-manifest-that-is-put-back.md) and [K5](K5-a-claim-hid-a-deletion.md), in `restore/hidden_log.rs`. A hidden run is ours if it was deleted after this history began in the bucket, and the
log that led to it has our bytes. The history began with the latest of: the deed, the founders' tickets of this epoch, and a backup that has just been put there. The first two go by the oldest version with the same content, so
putting them back moves nothing. A prefix is claimed only when it is empty, so all of an earlier tenant's objects were deleted before the deed.

Where two hidden runs hold a position, the one that was written later wins. It used to be the longer. A hidden run is also compared with the live one after it. And a store's error during a comparison fails the restore, where it used to end the log there.

**Considered.** The mark in each run's name: a new format, and it does not tell a cluster from itself before it went back to a backup.

**Cost.** A few listings and reads, only if the retained log has hidden runs.

**Test.** `tests/bugs/tools/restore_takes_the_log_of_the_prefixs_last_tenant.sh` and `tests/bugs/tools/restore_to_gives_the_rows_of_a_deleted_drill.sh`. Both failed before the fix.

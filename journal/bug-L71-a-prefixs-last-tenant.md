# L71: restores take the deleted log of the prefix's last tenant

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** A cluster was restored into an emptied prefix of a versioned bucket. Its own restores then failed, or, after a stray deletion of `log/`, gave the earlier cluster's rows.

**Cause, by reading.** `restore/undelete.rs` admits any hidden run that ends before the manifest's position, whenever it was deleted.

**Open.** No fix has been tried. One to try: admit no version that is older than the present owner's first, and refuse a hidden run of an unknown epoch.

**Test.** `tests/bugs/tools/restore_takes_the_log_of_the_prefixs_last_tenant.sh` and `tests/bugs/tools/restore_to_gives_the_rows_of_a_deleted_drill.sh`, expected to fail.

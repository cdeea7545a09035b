# L55: a long restore reported a false loss

**Found by** independent testing of the operator's tools.

**How it showed.** `restore --to` beside a running cluster, and `restore --from` beside the next backup, failed with "merged-… is missing or damaged" in a source that was whole.
With `--accept-losses`, as the message advised, they exited with 0, and the new cluster could not read its table.

**Cause.** The copy listed its objects once. A hold keeps a position readable, but not the objects that it is read from: merges, splits and backups replace those.

**Fix.** When an object is missed, the source is surveyed again, and the copy goes on with what it has. An object is lost only if it is missed again under a survey from after the first time.
That holds with `--accept-losses`, in dry runs, and while the position of a time is sought. What only earlier surveys named is deleted from the copy.
The new cluster gets the count of shards of the last survey.

The next backup may no longer retain the position. So a restore from a directory takes a shared lock, and a backup that finds it leaves the old objects to its successor.
From a bucket, a restore without `--to` then moves on to the new backup's end.

**Options that were dropped.** Holding objects: a restore of hours would stop all sweeps, and still need this for a hold that lapses.

**Cost.** Replaced layers are copied twice. A real loss costs one more survey.

**With `--to`, from a bucket.** That still failed if a backup let the position expire. Such a restore now renews an object under `readers/` each minute, and keeps to the index that it first read. A backup that finds one
younger than 15 minutes, by the store's clock, deletes nothing. A restore that may not write there says so and goes on without, and a dry run writes none. Test: `tests/bugs/tools/restore_to_outlasts_the_next_backup.sh`.

**Tests.** `tests/bugs/operator/restore_to_loses_merged_layers_under_it.sh`, `restore_to_fails_beside_a_split.sh` and `tests/bugs/leads/restore_from_fails_beside_the_next_backup.sh`, which fail without the fix.
`backups::a_restore_goes_on_when_a_backup_from_after_a_split_replaces_the_one_that_it_reads`.

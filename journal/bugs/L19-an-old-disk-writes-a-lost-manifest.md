# L19: a pageserver on an old disk wrote a lost manifest, and swept the later layers

**How it showed.** The safekeepers and the manifest were lost, and a pageserver was started on a snapshot of its disk, as the runbook suggests. It wrote its old manifest and swept on its word.
The true last version, put back afterwards, was then refused by `restore` (`storage/old_disk_writes_a_lost_manifest_again`).

**Cause.** [L17](L17-old-manifests-that-passed-the-notes.md) lets an earlier manifest be written if it lacks nothing. That counted its layers, which the old disk had, and not the log after it.
With no safekeeper to ask, a replica that took itself for the last uploader needed no log.

**Fix.** It is written only if no note of expiry lies beyond both it and the safekeepers' log. So the log since is in the bucket or on the safekeepers.

**Test.** `bucket/manifests`: `a_lost_manifest_is_not_written_again_from_one_whose_log_has_expired`, which fails without the fix.

**Cost.** One more listing when a manifest is written again. No format changes.

**Checked independently**, read only. No note of expiry can lie beyond a shard's true last manifest, so that one is never refused. Nothing was found.

It was then run for the second of two shards. With no safekeeper the old disk refused, and the last manifest restored all rows. Beside safekeepers that still had the log it wrote its own and caught up, and a restore gave all rows.

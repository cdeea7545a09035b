# L20: an idle uploader deleted another history's layers, and added to its log

**How it showed.** The store came up on the bucket of another history, with the same generation. A sweep deleted that one's layers and log. And the search for gaps took the end of its log for one,
and filled it: a restore then gave a table with the rows of both histories (`storage/idle_uploader_changes_another_history`). An older copy of the cluster's own bucket has the same generation too.

**Cause.** Only a round made sure that the bucket had the manifest that this uploader wrote, and an idle cluster has no rounds. A sweep compared generations, the repair of the log nothing, and the look every 5 s
passed over a manifest of an earlier revision.

**Fix.** Before it looks for garbage in the lake and the log, deletes or fills a gap, an uploader requires its own manifest. One of a later revision counts once its own catalog has reached that, which takes a conditional write.
An earlier one ends its turn within 5 s, and the status says so. A sweep on request ends with the turn.

The other shards' [notes](L17-old-manifests-that-passed-the-notes.md) were of the manifests that were there at the deletion, up to a minute after those that it relied on. They are now written when the garbage is found.
That is from reading, and has no test.

**Tests.** `bucket/forks`: `an_idle_uploader_leaves_another_history_with_fewer_revisions_as_it_is` and `…_with_more_revisions_…`. Both fail without the fix.

**Cost.** One more conditional read for each search for garbage and each gap. No format changes. A request that is under way when the buckets are exchanged still reaches the other.

**Checked independently.** Two shards took writes with a retention of 2 s, for a minute with 30% of the store's requests failing, half of those after their effect, and for another with 10% and 2 to 5 s.
No uploader lost its turn, and the sweeps went on. Beside an older copy of the bucket, both uploaders stopped, nothing was deleted or changed, and one cut's object was added. Before the fix the same case deleted layers.
With the true bucket back, a restore had all 229,000 rows. A busy publisher still replaced another history's head: [B50](B50-another-historys-head.md).

**Checked independently, again.** A request that is under way may be repeated for as long as the store is down: [L21](L21-a-change-that-was-under-way.md), which lists every write. The commands did not look at all: [L22](L22-commands-added-to-another-log.md).

# L66: a lost change layer was not made again from the archived log

**Found by** independent testing of the known issues.

**How it showed.** The bucket lost a layer of changes that no replica had any more. No pageserver with an empty disk could start, though the bucket had all the log that the layer was made from.

**Cause.** Only images, snapshots and merged layers could be made again.

**Fix.** A read that misses such a layer takes the ledger at its start, and ingests the archived log up to its end with the code that ingests all log (`ingest/replay.rs`).
Each stripe's last change must be where the manifest says.

The result has other bytes, since folds and the journal's pieces depend on timing. So it is a *makeshift*: an open file with no name, which serves this replica's reads, and cannot be uploaded or copied as the layer.
If no replica has put the layer back after 6 s, the uploader publishes a stand-in with a new id, as a follower does that takes over.

`restore` makes such a layer likewise where it needs its journal. It still names the layer, and goes on only with `--accept-losses`. The pageservers then make it again, and no row is lost. `restore --to` and `backup` fail until they have.

**Weighed, and not built.**

- Putting other bytes under the old name. The manifest has their length and checksum, and cold reads fetch ranges by them.
- Cutting the manifest back to before the layer, and ingesting all that follows. A day's log would be read for one layer.

**Not covered.** A layer that begins before the oldest retained position: its log has expired. A merged layer that is lost together with a round's layer beneath it comes out with other bytes, and is not taken.

**Cost.** None until a layer is lost. One is replayed at a time, in tables of 32 MB.

**Tests.** `tests/bugs/admitted/lost_changes_are_not_remade_from_the_log.sh`, which fails without the fix, and `pageservers losses::changes_that_no_replica_has_are_made_again_from_the_archived_log`.
`a_loss_that_nobody_can_mend_is_named_and_fails_verify` now loses the log too, since its loss could otherwise be mended. What it requires is the same.

## A merged layer that is lost with its rounds

Its rounds are made from the log with other folds, so it came out with another checksum, and was thrown away. It is now kept as a makeshift if the rounds cover its span with no gap, and gets a stand-in.
The second half of `merges::a_merged_layer_that_is_lost_everywhere_is_made_again_from_its_rounds` is the test.

## Changes whose log has expired: no fix is possible

Such a layer is then the only copy, as an image is. Keeping its log would be keeping all log since, for as long as a slight change to a large table stays unimaged, which may be years, and would undo the erasure of deleted rows.
`storage/changes_are_lost_after_their_log_has_expired` is the expected failure.
On a busy machine it passed in 2 runs of about 20. In the one that was kept, the pageserver had imaged the changed stripe 12 s after the update, just before the log expired, so nothing needed the lost layer. The script is marked as a race.

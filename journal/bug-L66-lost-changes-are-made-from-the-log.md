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

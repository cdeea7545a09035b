# L65: `restore` gave up commits that survivors had

**Found by** independent testing of the limits that the project had admitted, at 2422e60.

**How it showed.** With one safekeeper left under load, a few acknowledged rows were in its log and were lost. With none left after a stalled store, 10,000 rows were lost that both pageservers had on disk.

**Cause.** A safekeeper hears of a commit after the client does, and the restore took only what it knew to be committed. Pageservers keep no log, and were not asked.

**Fix for safekeepers** (`restore/tail.rs`). Once the epoch is ended, the survivor that an election would adopt is told that all its log is committed, by the leader's own message, so no protocol changes.
A later term may have replaced that end. So it is left out if the bucket has anything beyond what is known to be committed, or a pageserver or another survivor may be of a later term.

**Fix for pageservers** (`restore/unpublished.rs`). Those that run are made to write their memory tables. The restore then publishes their change layers itself, cut where the shortest shard ends, and the epoch begins there.
Their journals are first compared with the archived log, record by record. The first shard is published last, so an interruption leaves a bucket that restores as before.
Each manifest is claimed before its layers are uploaded: at first it was not, and independent testing found that the next attempt then took it for an old one (`rescue/interrupted_restore_of_layers_cannot_be_run_again.sh`).
That stretch has no archived log, which does not count as a loss. `restore --to` reaches its positions [through the layers](B155-checks-that-passed.md).

| Considered | Why not |
|---|---|
| Making WAL from the layers | They have the changes to pages, and not the records |
| Refusing while a pageserver is ahead | One nearly always is, so every restore would need an option |

`restore --config` copies the catalog and those layers from each pageserver that answers, by a new request. A shard that has no pageserver left counts as far as it is published.

**Test.** `admitted/restore_gives_up_what_the_survivors_have.sh`, `admitted/restore_leaves_out_what_pageservers_have.sh`, `tools/restore_cuts_pageservers_layers_at_one_position.sh` and `tools/restore_keeps_what_running_pageservers_have.sh`, in `tests/bugs`. Each failed before the fix.

# W117: a safekeeper that lost a cut served a dead primary's commit

**Found by** independent testing of the commit path.

**How it showed.** One safekeeper alone had a dead primary's last commit, and cut it for the next term. Its disk then lost the writes to the segment and to `progress`, and kept the renamed `control`.
It started as sure, `latest` failed, and a pageserver that read from it had the stale row.

**Cause.** Only the term history said whose a record is, and the log was never held against it.

**Fix.** Each term begins with a no-op that names it, in the same words since 47bbd8f. Every read of the store now requires it where the history says. A start reads those records and the log's last before it answers anything.
After a start a member serves only as far as its scrub has come, since a reader that begins in the middle of dead records finds good checksums.
A member whose log is of another history saves that it has lost its memory, cuts, and rejoins. An old `progress` with a new segment is found too, because its end lies inside a peer's record.

| Considered, not built | Why not |
|---|---|
| Cutting at once when the no-op is wrong | A flipped bit would then cost log that can be repaired, perhaps the last copy. The cut waits until a peer offers the right records |
| Repairing in place, as for damage | The log's end is wrong too, and may lie beyond the true one |
| Cutting by renaming a new segment into place | It writes 16 MB during a failover, and must read a beginning that may be damaged |

**Cost.** After a start, a safekeeper serves its newest log only once it has read all that it keeps. While it waits for a repair of damage found then, it serves nothing beyond it. Readers go to the others meanwhile.
Votes and acknowledgements do not wait. No format changed.

**Remains,** by reading. If a disk keeps the block with the no-op and loses later ones, that is found as damage, unless a new record ends exactly at the lost block and a dead one there names it as its predecessor.
Such a member counts for nothing until the true log has passed its old end. A disk that does so under a running process is found only by a read that crosses the place.

**Tests.** safekeeper `disk_faults`: `dead_records_that_a_lost_cut_brings_back_are_never_served` and `nor_are_they_if_the_progress_is_new` failed without the fix.
`a_log_whose_progress_is_from_before_a_cut_is_fetched_again` had not ended after 15 s without it. `tests/bugs/log/lost_cut_keeps_a_stale_primarys_log.sh` passes.

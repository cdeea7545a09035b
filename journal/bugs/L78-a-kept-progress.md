# L78: a kept `progress` vouched for a stale primary's log

**Found by** independent testing of disks that lose some of their writes.

**How it showed.** After a failover, one safekeeper's disk lost its writes to `wal` and `control`, and kept `progress`. It served a dead commit in the place of an acknowledged one, and that reached the bucket.

**Cause.** `progress` had a committed position, and did not say of which history.

**Fix.** It names the term that was followed. If `control` lacks that term, or gives the noted end to a later one, a write has been lost, and `progress` counts as missing:
the member knows of nothing committed, reads its log from the start, and rejoins. A term's first record that the history does not have ends that log.
A cluster's only voter is excused, since nobody cuts its log, and it could not rejoin.

**Not taken.** Only forgetting the committed position. The new term's records would stay under the old term's name.

**Cost.** A few bytes in `progress`. They come last, so either release reads the other's file.

**Tests.** In `tests/bugs/ledger`: `kept_progress_vouches_for_a_stale_primarys_log.sh` and `stale_primarys_log_reaches_the_bucket.sh`.

# B38: a bystander's `latest` was refused beside large updates in a row

**How it showed.** The promise check on b7f1eee, seed 290603, with a slow store, small disks and updates of a million rows. One read of another table was refused after 5 s.
`promises/updates_in_a_row_outrun_a_slow_store` failed in one try of three. On a326dd2 the seed broke P42 17 times, and P7: the updated table was not readable again within 120 s.

**Causes.** Traced in that last run, by sampling the nodes' metrics each second. Both are what [B1](B1-a-bystander-on-a-small-disk.md) had left, and the code for neither changed after af4d9c3.

| Cause | Fix |
|---|---|
| An update made 130 MB of layers every 5 s, and a round of uploads took 35 to 50 s. After a minute both replicas had 1 GB unpublished, and ingest stopped for all tables. Only then was the writer slowed | A replica's status says when a quarter of that room is used. If all serving replicas of a shard say so, the shim slows bulk writers, as it does for lag. The uploader then begins its next round at once |
| With 390 MB unpublished, ingest still waited for 10 s. Scans had filled the rest with fetched layers, and fetched another for each that was evicted | On a slow store, under a bound that is overdrawn, only fetches wait for evictions |

**Test.** `pageservers/bounds`: `a_bulk_writer_waits_for_the_bucket_before_ingest_must`, seen to fail on a326dd2.
The second fix got its test later: `ingest_does_not_wait_for_evictions_from_an_overdrawn_disk_on_a_slow_store`, seen to fail without it. A sparse file that is set aside stands for the 1 GB of fetched layers.
With both, the script passed, and the seed held every promise with at most 450 MB unpublished. That was a debug build at a load of about 100, which made 6 updates where the run before had made 13.

**Cost.** A bulk writer runs about a tenth of the time while that backlog lasts: from 265 MB on under a bound of 64 MB, and from 3.5 GB on by default. While the store is away it is from a quarter of the bound's part for layers.
The leader asks each pageserver for its status twice a second more. The status has a new field, which older nodes ignore. A small bound on a slow store can be overdrawn by another 1 GiB, until evictions catch up.

**Limits.** Many small transactions are not slowed, and a slowed one still writes some 5 MB of layers a second. If the store takes less than that, ingest stops in the end.
A table whose layers do not fit the disk is still read slowly.

**No regression.** `bulk_update_stalls_latest` had failed once on b7f1eee, at a load of about 100. On a quiet machine its slowest reads took 463, 474 and 397 ms on a6a0212, and 434, 448 and 470 ms on a326dd2.

**Checked independently**, read only. A transaction waits only for each 256 kB of log that it writes, at most 200 ms at a time. One shard's backlog slows the bulk writers of all.
`while_ingest_lags_a_bulk_writer_waits_and_no_other` is unchanged, but its stalled store now also raises the backlog, so it may pass without the slowing for lag. The second fix had no test then.

**That test had lost strength.** With the slowing for lag taken out of the shim, it still passed. It stays, and `a_bulk_writer_waits_for_lag_also_without_a_backlog` is added, in which a limit on the size of files stops ingest.
That one fails without the slowing for lag. It has not been checked by another.

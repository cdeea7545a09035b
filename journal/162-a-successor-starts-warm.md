# A successor starts with the leader's hot pages

## The problem

At 15,000 writes a second, the first commit came 1.4 s after the primary was killed, and the full rate after 13.8 s ([the run](runs-of-the-benchmarks.md)).
Each page was fetched alone, by a transaction that held its turn meanwhile, into shared buffers whose memory the kernel had yet to make.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The waiting primary keeps the pages themselves | Hot pages are those that change. It would have to replay the log, which is a standby's cost and a second way to a wrong page |
| `pg_prewarm` into shared buffers | One process, one database at a time, that holds a lock on each relation and so holds up its DDL |
| The pageservers guess what is hot | They see what is written and what is missed, but not what is read from the cache |
| The supervisor fills the cache file | The cache's table and locks are PostgreSQL's. The rule against stale pages would be written twice |
| **The leader lists its buffers, and the successor's workers fetch them as read-ahead does** | |

The unpinner reads 2,048 buffer headers in each tick, without locks. A waiting primary asks for the list every 5 s, as chunks of 32 blocks with a bit for each, so that a
run of hot pages is one request. No list can make a page wrong: [the shim's README](../crates/pg/shim/README.md#why-an-evicted-page-comes-back-right) has the one new race, with truncation.

Making huge pages at the boot had been tried, and took 6 to 37 s of CPU. So the waiting primary makes them beforehand, in a file in memory that the shim maps over the
beginning of PostgreSQL's shared memory. The rest stays an ordinary mapping, so a `shared_buffers` that the machine cannot give still fails at the start.
The cost is that a waiting primary takes as much memory as the leader's hot pages.

## Measured

The leader was killed under `tidemark bench --rate 2000 --connections 300 --analysts 0`, with a million bookings and about 26,000 hot pages. It was a development build, with its
files in memory, on an overloaded machine (a load of 100 to 190 on 32 cores). So the counts mean more than the times. "Cold" is the same program with `max_worker_processes = 1`, which
leaves no room for the warmers. The first two columns cover 14 s. The last is to the end of the first second with 95% of the rate.

| | Requests by statements | Their time in all, s | First commit, s | Full rate, s |
|---|--:|--:|--:|--:|
| Cold | 19,067 · 19,913 · 19,698 | 1,644 · 1,088 · 1,036 | 1.8 · 1.8 · 1.5 | 9.2 · 5.7 · 4.8 |
| Chunks by their summed heat | 868 · 1,556 | 22 · 35 | 3.2 · 3.0 | 4.5 · 3.7 |
| **Catalogs first, then each relation's beginning, then by mean heat** | 8,813 · 9,316 · 3,723 | 458 · 414 · 156 | 1.5 · 1.6 · 1.9 | 2.9 · 2.8 · 13 |

In the very last run the machine's load rose to about 500, and the rate never settled.

**The first order was a wrong guess.** It had the fewest misses, and nearly doubled the time to the first commit. Sparse chunks came last, and those are presumably the catalogs' and the
indexes' roots, which a login misses one after another, each behind the bulk. So nothing ran until nearly all had been fetched, and that is why so little was missed.
The count of misses alone would have chosen the worse design.

**The first test of the race showed nothing.** It updated the table while the warmers ran, and passed with the check in `cache_fill` taken out. The test now freezes each warmer
between its request and the answer, and fails with that bug planted. It has not been shown to catch a wrong order of the two looks in `fetch_unlocked`.

## What is left

- **It has not been measured at the peak**: `make bench-peak` with a killed primary, at 40,000 a second and 20 million bookings. Nor has the ready memory's own gain, which all runs above had.
- The warmers fetched up to 10,000 pages a second here. Three gigabytes in 4 s take 100,000. The numbers of warmers and of their requests are guesses.
- The bulk shares its connection and its pageserver with the statements' misses, which took 45 ms each. It should go to the other replica.
- Until the buffers are full, PostgreSQL's usage counts never fall, so all that was ever read is listed.

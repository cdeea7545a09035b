# The background's bursts, and the first runs of ten minutes

## The problem

In three of the six runs of [journal 170](170-seventeen-cores-for-transactions.md), queries waited up to 5 s for freshness, and in two some failed with "it is still taking in a large change".
A step that takes over 200 ms leaves its table behind. The table then moves by leaps, and each query waits for two of them.
For two more runs, each pageserver logged every difference that took over 190 ms, with its count of blocks.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| **A vacuum's records counted as changes** | As autovacuum went through the bookings, differences of 25,673, 92,512 and 56,019 blocks, where a step has 900. They took up to 4 s, and there were 213 errors | A block that was only pruned, frozen or marked visible is not compared |
| Autovacuum was not paced | The log grew by 80 MB in a second. Its pages were dirty already, and so cost 1 where they would cost 20 | Every page costs 20, and the limit gives 160 MB a second. That vacuum now takes 37 s, for 11 |
| Bulk work ran 60 threads wide | As a round of images was packed or adopted, 60 threads waited for the 8 cores, and others for the process's memory map. Ingest fell 20 MB behind | `chores`: three threads of a lower priority, while the cores are divided |
| Indexes were imaged every two minutes | [Journal 172](172-where-the-bytes-go.md) | A quarter of the credit while divided |
| A page's tuples were copied one by one at each pruning | `memmove` and `Page::compact` were 19% of a pageserver's threads | Neighbours are copied together |
| Each step decoded 64 kB of journal from its beginning | Journal 120 | It begins at the run of records that it needs |
| The bench's own checks | A cold row store kept up to 22 page reads under way, every ten seconds | One at a time. **This mends the measurement, and is no gain** |

The first two together ended the errors: none in two runs of ten minutes. The lower priority alone was not enough. *Guess:* the kernel here shares the cores among sessions first.
The rest were measured only together, between the two runs below, which were on different machines. **The pageservers' CPU did not fall**, so the gain seems to be from spreading the bursts, and the cheaper pruning and the fewer images have shown none.

## Ten minutes

`up --store-latency 2s..5s`, then `bench` with its defaults: 20 million bookings just loaded, 2,000 connections and 300 analysts. PostgreSQL 15, 32 cores, no link-time optimisation. These are both runs that there were. Times are in ms.

| | With the first two changes, the journal's, and the lower priority | `3cea2fc4`: all | Limit |
|---|--:|--:|--:|
| Writes a second | 39,995 | 39,998 | |
| Writes, p50 and p95 | 3.8, 13.6 | 3.9, 14.4 | |
| Writes, p99 | **64** | **61** | 25 |
| Seconds with a p99 over 25 | 90 | 48 | |
| Short queries, p95 | **1,519 · 1,241 · 2,234** | **1,036** · 395 · **1,101** | 1,000 |
| Scans, worst p95 | 2,478 | 1,523 | 10,000 |
| Freshness, p50 | **114** | 68 | 100 |
| Freshness, p99 | **1,783** | **1,321** | 1,000 |
| Wrong answers | 0 | 0 | 0 |
| Errors | 1: a final check's row store had no disk left | 0 | 0 |
| Steal, cores | 0.13 | 0.13 | |

The first had the trace on, and one pageserver's files in memory, for want of disk. The second had everything on one disk, and ended with 51 GB. Loading took 68 s and the final checks 33, in the first.

| In the second | Primary | Gateway | Pageservers | Query node | Safekeepers | Store | The load |
|---|--:|--:|--:|--:|--:|--:|--:|
| Cores | 10.4 | 4.9 | 3.7 | 1.4 | 1.3 | 0.1 | 2.2 |
| Memory, MB | 8,054 | 66 | 3,972 | 6,587 | 154 | 299 | 231 |

**The writers' p99 is lost in a few seconds.** It allows six. In the first run the disk stood still for 1.2 s, and the backlog lasted four more. In the second, 17 seconds had a p99 over 50 ms, and in 16 of those the host took 0.8 to 3.4 cores.
That is no excuse: the transactions' cores are over 80% busy, so they have no slack for either.

The closed loop is as it was. With 2,000 connections, no analysts and a million bookings, in runs of 12 s that took turns: 55,727 · 56,069 · 48,639 before, the last under a steal of 0.9, and 54,171 · 55,931 after.

## Wrong guesses

That the waits of 3 to 5 s were requests to the store, since they were as long. That each waiting query made a leap of its own: they share them.

## For whoever goes on

1. **The writers need slack, which is CPU.** Journal 170 lists what is left, and each item is worth a few percent. Moving the load or the analysts to another machine would be worth more.
2. **Freshness misses by a third.** In 53 seconds of the second run, the queries' p95 was over 1 s. That run had no trace. In the first, such seconds came every 35 to 40 s, with each cut and its images.
   A cut compares 35,000 blocks that the steps have already compared. A slow difference is also asked of the other replica, which doubles the work just when the shared cores are full.
3. The follower still fetched layers for reads some 70 times in the first run. Which reads those were is not known.

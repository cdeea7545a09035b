# Ingest and steps wait for no chore

## The problem

At 40,000 writes a second the wait for freshness had a p99 of 1,018 to 3,111 ms in three runs of ten minutes, and `latest` was sometimes refused.
[Journal 288](288-where-the-time-goes.md) found 7 to 14 pageserver threads runnable in the slowest seconds. A traced run of 21 minutes at 6,000 a second found the first three causes below. The others come from the code and a profile.

| Cause | Evidence | Change |
|---|---|---|
| Chores were limited only while a gateway had claimed the cores, so never on a pageserver's own machine | 40 packings ran at once, memory rose by 1.5 GB, a step took 6 s, and `latest` was refused 17 times | They always yield. They get three quarters of the cores that the process has just then, or three eighths while those are divided |
| All stripes of an index reached a depth of 12 together | 36 were imaged within two minutes | Each has its own depth, from 9 to 16. The harmonic mean is 12.06, so there should be as many images |
| Ingest took the memory table's write lock for each change, in turn with a cut's eight readers | It stalled 222 ms in a second with a cut, and 10 in others. Of 104 steps over 200 ms, 78 mostly waited for ingest | The table has no lock |
| A cut under 8,192 blocks ran as a step does | The worst step fell from 179 ms to 46 only once cuts counted as large | The publisher says that it can wait. Over 256 blocks, its pieces are chores. It asks the other replica after 1 s, not 0.1 or 0.5 |
| A cut's piece held one of the few turns for large pieces while it queued behind every packing. A query's leap waited for those turns | The code | A piece with a turn queues behind no chore, and chores may hold only so many turns. What a query waits for is never a chore |
| One task read the log, and also signed uploads, checked fetched layers and led the publisher | SHA-256 and `memmove` lead that thread's profile. A layer has up to 128 MB, about 100 ms of hashing | The log is read on a task of its own |

## The memory table

| Option | Result |
|---|---|
| A lock for each change | Ingest stalled 628 ms in a control run |
| A lock for each batch, in a prototype | 0 and 109 ms. Not taken: chores now always have a low priority, and one that loses its core under the read lock stops ingest, and behind that every step |
| **No lock** | Append-only vectors (`boxcar`) and a concurrent map (`papaya`), with one writer. A test appends from inside a reader's visit. A link takes 56 bytes, for 48 |

The turns of chores are parts of one large semaphore, so that their number can follow `taskset` and a claim. A turn is awaited on a task of its own:
otherwise a future that rests unpolled in a buffered stream would be given one and never use it.

## Measured

`a_round_packs_all_its_images_at_once.sh`, in single runs:

| | Threads running at once | Worst wait, ms |
|---|--:|--:|
| `e56d42f9` | 67 | 2,844 |
| A prototype with only the limit on chores | 6 | 219 |
| This, in a debug build on a machine with a load of 150 | 6 | 252 (p99 40) |

**Not measured:** the main job at 40,000 or 60,000, each of the other changes by itself, ingest's CPU with the new table, and the time of `checkpoint --compact`, whose packing now has three quarters of the cores.
The machine was too full to make a release build in time.

## The CPU that is left

`e56d42f9` at 4,000 writes a second, on ten busy cores: each pageserver took about 65 µs a write, without its workers. Steps and cuts compared 1.2 pages a write.
The profile is flat. Of all samples of pageservers, their children and the query node, copying is 5%, comparing tuples 6%, the allocator 4%, LZ4 4.5% and compacting pruned pages 2.4%.
Two leads: pass over a slot whose header is the same on both pages and older than every open transaction, and stop allocating for each record in ingest.
`SCHED_IDLE` for chores was not tried, since full cores would then stop imaging and uploads.

# A page request's size, and two tests that starve

## The problem

`everything_survives_eviction_and_failovers` failed in CI, after 120 s of waiting for a round of `maintenance`. It had eight cores' places then ([journal 117](117-one-queue-for-the-tests.md)).
`all_of_postgresql_comes_back_with_its_heap_addresses` had twice waited as long for `checkpoint --compact`. Both run the same workload, whose writers have no limit.

## Had the system become slower?

That was the first guess, and it was wrong. These are single runs of release builds, all four side by side on an idle machine.

| | `b658d1e` | `5f178e56` |
|---|--:|--:|
| The test that compacts | 70 s | 73 s |
| The eviction test's first three terms | 67 s | 69 s |

With the development build, the two take 117 and 50 s alone. In the queue they took 615 and 168 s when they passed, and a term of 15 s took 125 to 180.

## What a page costs

A quarter of the pageserver's samples were in `memmove`. The second guess was long redo chains, to be mended by a cache of pages. That was wrong too: the mean chain has 9 links.

The copies were of the request's own future. One `async fn` answers every question, and a future is as large as its largest arm. The arms that image and compact hold over 110 kB,
and that was moved several times for each page of 8 kB. Those arms are now boxed, and a unit test holds the size.

| Both pageservers' CPU for each page, µs | | | |
|---|--:|--:|--:|
| Before | 427 | 407 | 416 |
| After | 289 | 251 | 266 |

That is this change alone: `pgbench -S` with four clients on 1 MB of cache, in runs of 6 s, with both development builds side by side on a busy machine. It includes the nodes' idle work.
The roofline is far below, at two system calls, one block's decompression and a copy, or about 15 µs by estimate. The largest part that is left is the waking of threads.

## The queue

A third less does not make up for five times as long. The rest is the wait for a core, which each fetch meets several times, and reserved places do not shorten it while the other tests overrun theirs.

| Option | Outcome |
|---|---|
| A longer limit, or a paced workload | Not allowed: it would weaken a fault test |
| Eight and twelve cores' places, at the start | Failed, as above. They also held about 7,000 core-seconds |
| **Both last, with half the machine each** | Chosen. About 3,800 core-seconds, and by then the known issues' scripts have ended |

The tests, their limits and their workload are as they were. What is given up is that these two no longer run on a starved machine. Five other tests run the same workload in the crowd.

So that the next such test is seen before it fails, each wait of over a third of the limit is now noted in `target/long-waits.tsv`.

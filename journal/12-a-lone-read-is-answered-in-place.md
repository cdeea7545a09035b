# A lone read is answered on its connection's thread

## The problem

A page on a pageserver's disk should reach the primary within 1 ms at p99. The first version gave each
request a task, and each read a thread of the blocking pool. In a profile of 20,000 reads, 31% of the
pageserver's samples were in the kernel switching to and waking threads, and 7% in decompression.

## Options

Random pages of Kestrel's tables and indexes, one at a time, timed inside a PostgreSQL backend on a
primary that had just booted. Layers were in the kernel's page cache. Three alternating runs of each, on
32 cores that were busy with other work (load average 42 to 55), so the tails are mostly the scheduler's.

| | Mean inside the pageserver | p50 | p90 | p99 |
|---|---|---|---|---|
| A task and a pooled thread for each request | 222 to 295 µs | 0.42 to 0.65 ms | 0.86 to 1.17 ms | 3.5 to 4.7 ms |
| **No task; a lone single page is read in place** | 80 to 105 µs | 0.28 to 0.51 ms | 0.63 to 0.81 ms | 2.6 to 2.8 ms |

## The choice and its cost

In place, only when nothing else is in flight on the connection, and only from local layers. The cost is
that a request that arrives just then waits for one read, which on a cold disk is several block reads.
If the disk hangs the connection falls silent, and the client asks the other replica after 100 ms.

Neither version met the goal on that busy machine. `make bench-pages` measures it.

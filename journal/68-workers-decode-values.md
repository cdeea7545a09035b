# Other processes decode values

## The problem

The process that serves pages also turned users' values into Arrow and Parquet. Journal 67 bounds what we know to count. But a
Rust process does not survive a failed allocation or a full stack, and ours aborts on a panic. Any bug in that code, or in Arrow's
or Parquet's, ended both replicas, since both decode the same row. No test had ever made decoding fail in such a way.

## Options

| | |
|---|---|
| Catch panics, and unwind from the allocator, as the query node does | A full stack still ends the process, and ingest would share its heap with the runaway |
| A second server that reads pages like any client | Each changed page would cross a socket twice for each step, to find a few rows |
| **Gather here, decode in a child** | Only new rows cross, once each way |

The pageserver compares pages, and copies the new tuples with their TOAST chunks, still compressed. A worker is the same program.
It takes one job at a time over a socket pair, sets `RLIMIT_DATA` and `RLIMIT_CPU` for it, and may ask questions back: imaging asks
for the next visible rows, so commit status stays where it is. A worker ends when its socket closes, and is killed if its job is dropped.

Three things differ from the first sketch.

- **Who is to blame is read from the signal.** An abort, a fault or the CPU limit is the job's: it is run once more with all of the
  pool's memory, and then its table is unreadable. A `SIGKILL` or a frozen worker is not, and the reader asks again. Otherwise an
  operator's `kill`, or a node being stopped, could mark a healthy table as failed.
- **A job is found to be large by its budget, and not by a timer.** Steps have four workers of their own, where a job may make 1 MB
  and four times what it stores. One that would make more stops there and goes to the other pool. A timer would misjudge on a busy machine.
- **There are three pools.** Imaging a TOAST relation waits for the bucket, and must not hold a worker that a difference needs.

Rebuilding pages from Parquet stays in the pageserver: it is page serving, and a worker has rebuilt each section before it was uploaded.
Reading the catalogs stays too, for now.

## What it costs

One pageserver with its children, before journal 66 and after this one. The second build also counts its allocations. Both are
development builds, run alternately three times on a shared machine of 32 cores at a load of 42 to 55. The table has 2 million
rows, with a text, a decimal, an unconstrained numeric and an array.

| | Before | After | Of which workers |
|---|---|---|---|
| Ingest, a query node's tail and a cut, CPU seconds | 22.2 to 23.0 | 25.1 to 26.4 | 7.0 |
| Imaging, CPU seconds | 18.4 to 21.0 | 25.4 to 25.5 | 20.4 |
| A step of about 200 rows, mean ms | 2.9 to 3.2 | 3.3 to 4.3 | |

We did not measure how the difference divides between reading values back, the allocator and the copies.

## A wrong guess

We took the second attempt for a rare case. With many values of 55 MB each one ended a worker first, 250 times in one run. A
TOAST pointer says how long its value is, so the first attempt now asks for that.

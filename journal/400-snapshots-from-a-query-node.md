# A query node makes snapshots for other engines

**Problem.** Other engines read a cut from the bucket. That is 10 to 60 s old, or hours while a large table is updated all over, and each read is a chain of requests to the store.
With the store at 2 to 5 s, DuckDB took over a minute for an answer that lacked the last commit. The query node has that commit, and most of those files on its disk.

## Where the files come from

A proxy before the catalog stood for the node, on two tables of 2.2 million rows that were written together.

| Files come from | Has the last commit | Seconds |
|---|--:|--:|
| The bucket | 0 of 2 | 69 to 96 |
| The bucket, after a cut that connecting asks for ([256](256-one-position-for-any-engine.md)) | Yes | 10 to 21 for the cut alone |
| New ones from the node, old ones from the bucket | 5 of 5 | 16 to 64 |
| **All from the node** | 20 of 20 | 0.4 to 1.1 |

So all come from the node. DuckDB keeps to its own secret's endpoint for `s3://`, so it gets `http://` paths. pyiceberg refuses those, so it and Spark are told that the node is the store.
Their paths keep the cluster's own bucket name. With any other, a client that ignored the endpoint would send them to a stranger's bucket.

## What the node keeps

| Option | |
|---|---|
| Each reader's snapshot in memory, until it expires | Not built. Memory would grow with readers and their slowness, and a held tail takes room from the node's own |
| Nothing: make a file again when it is fetched | Not possible. A manifest has each file's length, and a tail's parts have merged by then |
| **Files on disk, named by their contents, in a bounded cache** | Chosen. A path has the length and checksum, so it needs no list, outlives a restart, and gives those bytes or an error |

- **A part of the tail is written once**, with its dead rows, and each position masks it with a vector. The proxy wrote the whole tail for each read.
- **A vector is made when it is fetched**, from the cut's vector and a small recipe. The bucket's own cannot be served: pyiceberg matches a vector to its file by the path in its footer, and would silently delete nothing.
- **Manifests are remembered** by their files' paths, and a path's expiry is rounded, so an unchanged group of 1,024 files is encoded once.
- **Files that do not suit the position's columns are converted**, by the code that writes the tail. That covers a new default, a finer `numeric`, a renamed label and partitions that number their columns differently, up to 128 MiB.
  Waiting for the publisher would not do, since its cut is at a later position than the reader's.

These four were built together, and their gains were not measured apart.

**A mistake.** At first a made file's path came from its contents alone. Two parts with the same rows then had one path, and one's deletion vector applied to both. The generated changes never made two such parts.
It was found by reading, and a path now names its source too (`tests/regress/lake/equal_parts_share_their_deleted_rows.sh`).

## Result

`make bench-other-engines`: three sums over 2.2 million rows just after a commit, with the store at 2 to 5 s, on ten cores. Seconds are medians, with the worst, and pyiceberg connects for each read.

| Changes a second | Rows in tails, at most | DuckDB | pyiceberg | The node's CPU for a read, ms | Its memory, MB |
|--:|--:|--:|--:|--:|--:|
| 0 | 1 | 0.10 (0.11) | 0.07 (0.15) | 34, 19 | 268 |
| 4,000 | 42,505 | 0.12 (0.15) | 0.17 (0.20) | 41, 34 | 297 |
| 40,000 | 445,289 | 0.20 (0.33) | 0.24 (0.32) | 72, 54 | 420 |

All 100 reads had the last commit, and were whole. They left 45 MB on the node's disk. At 4,000 changes a second, 9a38e50d took 66, 112 and 129 s for DuckDB, on busier cores, and each answer lacked the commit. pyiceberg took 112 to 124 s. Each rate was run once.

**A small node fails readers.** With `--query-memory 600MB` and `--query-cache 512MB`, six readers ran at once beside 40,000 changes a second. Three ended with 410 for a file that had given way, and none had a wrong answer.
The node stayed under 390 MB and within its 64 MiB of disk, but wrote 33 million rows for about 7 million changes. The likely cause is that it keeps only eight positions, for 5 s. One that is reached anew has other parts, which are all written again.
Keeping positions for as long as they are used is the next thing to try. Six readers on a default node were not measured.

**Roofline.** DuckDB waits 50 ms for [its position](401-duckdb-gets-a-position-for-each-transaction.md), which is half of an idle read. The node's work grows with the ended addresses, which it looks up anew for each read.

**Cost.** By default all of DuckDB's bytes pass through one node, and a cut's file is fetched whole. `DATABASE@cut` reads the bucket, for scans that are larger than that suits.
A table of 114,000 files was not tried.

**Tests.** `exactness fresh::` compares both engines with the row store at their positions, on two nodes, under generated writes and schema changes, through images and a failover.
`tests/regress/lake/other_engines_read_the_last_commit.sh` stalls the store, and `slow_reader_gets_its_position_or_an_error.sh` restarts the node and damages its files in mid-read.
Spark 3.5.7 passed the first with a `FileIO` of the test's own that follows `s3.endpoint`. Iceberg's `S3FileIO` was not tried, for want of Amazon's SDK.

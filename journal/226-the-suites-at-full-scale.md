# 226: the suites at the scale of their goals

**Problem.** TPC-H had never run at scale 10, and TPC-DS at scale 3 had not been timed since [198](198-groupings-and-deals-of-our-own.md). Both had run out of time, one in loading and one while the row store checked an answer.

**Method.** `suites.py` with `--keep --repeats 1 --query-memory 32GiB`, on ten cores of a machine of 32 that ran nothing else. The engine is 5f178e56's, in a release build without link-time optimisation.
Each suite was loaded once: TPC-H took 3 minutes to generate, 7.3 to copy in and 2.6 to put in files. Each run started the cluster again and wrote another 1% of the rows anew, and the row store's answer to TPC-DS 49 was kept.
Those two changes to `suites.py` are on the branch `analysts-later`. **Every answer was right in all runs.** In the first two runs of TPC-H and the first of TPC-DS, the machine's cores waited 12 to 15 s in all for the host.

| Our time over DuckDB's | Geometric mean | Of CPU | Total in s, ours/its | Over twice |
|---|---|---|---|---|
| TPC-H 10, Parquet, repeated | 0.43 · 0.42 · 0.44 | 0.31 to 0.32 | 6.8/10.3 · 4.1/7.4 · 5.5/8.2 | 1 · 0 · 1 |
| Parquet, first | 0.69 · 0.62 · 0.66 | 0.48 to 0.49 | **15.1/10.2** · 6.1/7.6 · **11.7/8.0** | 1 · 1 · 1 |
| Its own tables | 0.79 · 0.81 · 0.86 | 0.63 to 0.65 | 6.8/6.2 · 4.1/4.3 · 5.5/4.7 | 1 · 1 · 1 |
| TPC-DS 3, Parquet, repeated | 0.56 · 0.59 · 0.56 | 0.33 to 0.34 | 10.5/13.9 · 7.9/10.9 · 10.6/14.3 | 2 · 1 · 0 |
| Parquet, first | 0.66 · 0.68 · 0.66 | 0.42 to 0.43 | 11.8/14.2 · 9.5/11.2 · 11.8/14.6 | 2 · 4 · 2 |
| Its own tables | 0.85 · 0.88 · 0.85 | 0.57 to 0.58 | 10.5/10.7 · 7.9/8.5 · 10.6/11.3 | 4 · 2 · 5 |

## The worst queries

No engine change followed. The causes below come from reading the code, and none was profiled.

| Query | Ours, ms | DuckDB on Parquet | Lead |
|---|---|---|---|
| H 1, first | 8,582 · 1,038 · 6,567 | about 400 | It is the first query after the start and the update, and took 7 to 10 s of CPU each time. So it mostly waited, for freshness or for files |
| H 18 | 2,230 · 716 · 1,472 | 784 · 515 · 600 | 15 million groups. Its first runs took 1,050 · 745 · 917, so the repeat was the slower one twice. Suspect the cost of fresh memory |
| DS 67 | 2,110 · 1,246 · 2,059 | 902 · 764 · 1,106 | Less CPU than DuckDB, but on under four cores. Its rollup is a chain of shared plans, each read by as many threads as an *estimate* allows (`lower/shared.rs`) |
| DS 39 | 182 · 111 · 145 | 85 · 42 · 83 | An exact numeric division and root for each group, where DuckDB has floats |
| DS 75, 65 | 1.5 to 1.8 times | | Not looked at |

## One query on several nodes

`scatter.py` at scale 10, with four cores for each node. One run, with the median of three repeats, in ms.

| Query | 1 | 6 | 14 | 19 | 3 |
|---|--:|--:|--:|--:|--:|
| One node | 985 | 98 | 111 | 103 | 182 |
| Two | 558 | 90 | 89 | 87 | 203 |
| Four | 390 | 47 | 60 | 63 | 208 |
| Gain | **2.53** | 2.08 | 1.85 | 1.64 | 0.88 |

**A wrong guess:** that a larger table would hide the cost of asking. Query 1 was 29 ms over a quarter of its time at scale 3, and is 144 over now, so the loss grows with the work.
That points to uneven shares, or to the four nodes sharing one machine's physical cores. Each node's CPU time for the query would tell which.

## The roofline of a scan

Worked out, with an assumed 10 GB/s from memory for one core. Cached columns are [codes](199-decoded-columns-as-codes.md), and there are 60 million rows.

| | Bytes a row | Bound, ns a row | Ours, CPU | DuckDB on its own tables |
|---|--:|--:|--:|--:|
| H 6: three filters, and a sum of 2% of the rows | 9 | 0.9 | 5.6 to 8.2 | 4.9 to 7.4 |
| H 1: eight aggregates of nearly all | 12 | 1.2, or about 5 for 15 cycles of arithmetic | 59 to 74 | 42 to 51 |

So a scan is at least six to twelve times from its bound, and memory is not what holds it. Query 1 widens every code to 16 bytes, and makes one pass for each operator and each sum.
Sums and products in 64 bits, with groups found from the codes, are the way down.

## Not measured

Both suites at these scales in 1 GB, the ordinary queries, and Kestrel's limits with 300 analysts at once or beside TPC-DS.

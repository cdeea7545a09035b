# Benchmarks

All figures are from a 32-core virtual machine that ran nothing else, with the whole cluster and the load on it,
one disk, loopback, and every fsync on. Each is given for three separate runs, unless it says otherwise. The runs are short, and the
machine's speed varied by up to a quarter between them, so trust ratios more than rates. Every run checks its
answers.

**Except for [Kestrel's job](#kestrels-job) at 40,000, these figures are from before two fixes that cost speed**, and have not been taken again. A commit now waits for two syncs on a safekeeper (U2), and a request
that commits nothing waits for a round of heartbeats (W31). Their journals have first measurements.

The peer is stock PostgreSQL with two streaming standbys and `synchronous_standby_names = 'ANY 1 (…)'`.

## What the fixes cost together

`a6a0212` and `21f1ecf`, which has all the fixes, in turn, three runs each, nothing tuned: `tidemark bench --time 40s --rate 10000 --connections 2000 --analysts 300 --bookings 1000000`, with the store at 2 to 5 s.
There was no error and no wrong answer. **A write takes about half as long again, and the second run of `21f1ecf` missed the limit of 25 ms for the writers' p99.** Every other limit held.
In that run the machine's host kept its cores waiting for 122 s in all, against 1 to 9 s in the others. The highest rate was not sought.

| | `a6a0212` | `21f1ecf` |
|---|--:|--:|
| Writes, median, ms | 2.8, 3.0, 2.9 | 4.4, 6.8, 4.1 |
| Writes, p99, ms | 13.1, 17.6, 12.7 | 23.3, 52.4, 19.7 |
| Lookups, median, ms | 2.5, 2.7, 2.6 | 4.1, 5.9, 3.9 |
| Lookups, p99, ms | 7.5, 9.2, 7.2 | 12.0, 27.7, 10.5 |
| `demand_now`, median, ms | 16.1, 16.9, 16.5 | 22.1, 29.4, 20.3 |
| `price_board`, median, ms | 21.6, 22.9, 22.3 | 28.1, 33.9, 25.6 |
| `busiest_lanes_now`, median, ms | 30.8, 32.2, 33.0 | 42.1, 47.6, 36.8 |
| `revenue_by_week`, median, ms | 42.3, 44.3, 43.0 | 53.3, 56.4, 46.8 |
| `cancellations_by_segment`, median, ms | 45.8, 47.7, 44.8 | 60.3, 64.8, 53.5 |
| The wait for freshness, p99, ms | 18.7, 22.1, 28.6 | 31.3, 62.3, 24.0 |
| The primary's cores | 2.90, 3.13, 2.93 | 3.75, 4.00, 3.36 |

An earlier such comparison, with `c7821d9`, found the queries no slower than on `a6a0212`. Which fix has slowed them since was not traced.
A new cluster was up in 7 to 10 s on `a6a0212`, and in 23 to 25 s on `21f1ecf`. Most of that has been won back: today's figure is [below](#kestrels-job).

## Kestrel's job

**The target of 40,000 writes a second within the limits is missed, in every run.** The writers' p99 is 219 ms at best, against 25. Freshness and the short queries miss their limits too.
The rate was kept up in two runs of three, where `7f11d97` kept it in none. **But the short queries and freshness were worse than in two of `7f11d97`'s three runs.** There was no error and no wrong answer.
No run has lasted the full ten minutes. The highest rate that keeps every limit has not been sought, and the peer has not been run with this load generator.

`7f11d97` and `a89e0ed` took turns, three runs each, on a 32-core virtual machine that ran nothing else (AMD EPYC, 128 GiB). Both were release builds.
Each run had a new cluster with default settings and everything on one disk, and was driven by `a89e0ed`'s `bench`:

```sh
tidemark up --detach --store-latency 2s..5s
tidemark bench --rate 40000 --connections 2000 --analysts 300 --bookings 20000000 --time 60s --json
```

Times are in ms, and what misses its limit is bold.

| | `7f11d97` | `a89e0ed` | Limit |
|---|--:|--:|--:|
| Writes a second | 37,796 · 38,193 · 30,536 | 39,912 · 39,289 · 39,992 | |
| The backlog at the end | **3,303** · **2,729** · **14,172** | 109 · **1,080** · 0 | 1,000 |
| Writes, p50 | 3,166 · 1,312 · 7,791 | 7.9 · 3,058 · 23.5 | |
| Writes, p99 | **3,580** · **2,681** · **14,082** | **219** · **4,129** · **621** | 25 |
| Seconds of 60 whose own p99 was over 25 ms | 60 · 60 · 60 | 31 · 60 · 51 | |
| The median second's p99 | 3,375 · 1,531 · 7,975 | 26 · 3,246 · 116 | |
| The worst p95 of the three short queries | 688 · **3,056** · 738 | **1,142** · **3,076** · **1,754** | 1,000 |
| The worst p95 of the two scans | 2,460 · 4,534 · 6,496 | 1,430 · 3,119 · 2,666 | 10,000 |
| The wait for freshness, p50 | 92 · **132** · **103** | 41 · **196** · **137** | 100 |
| The wait for freshness, p99 | 869 · **3,865** · 577 | **1,569** · **2,492** · **2,071** | 1,000 |
| Errors and wrong answers | 0 · 0 · 0 | 0 · 0 · 0 | 0 |
| The load's own lateness, p99 | 0 · 0 · 0 | 5.4 · 1.4 · 6.3 | |
| Cores stolen by the host | 0.03 · 0.02 · 1.70 | 0.03 · 3.01 · 0.75 | |
| Cores: the primary | 13.7 · 13.4 · 12.0 | 9.8 · 11.1 · 10.4 | |
| The gateway | 4.4 · 4.4 · 4.0 | 4.7 · 5.5 · 5.1 | |
| The pageservers | 2.9 · 3.1 · 2.8 | 3.7 · 3.1 · 3.2 | |
| The query node | 2.4 · 2.4 · 2.6 | 1.1 · 0.9 · 1.1 | |
| The safekeepers | 1.0 · 1.0 · 0.8 | 1.4 · 0.9 · 1.2 | |
| The load | 1.7 · 1.7 · 1.6 | 2.2 · 2.0 · 2.1 | |
| A new cluster is up, s | 21.8 · 22.0 · 21.7 | 10.2 · 13.2 · 15.4 | |

The host took cores in the last three runs, and each build's writers did worst in the run in which it lost most. Only the first pair is free of that, and it misses too.
Latencies of seconds are a backlog's, since they count from the scheduled start. Lateness leaves out the wait for a free connection, so it says nothing then.
Memory was not recorded. The stalls' cause is not known.

Journals [111](111-dividing-the-cores.md) and [112](112-one-running-backend-and-sessions-that-move.md) have each change's share, and single runs under easier conditions.
[Journal 93](93-fewer-requests-in-series-at-creation.md) explains the shorter start.

### Through failures

These have not been measured at 40,000. `make bench-peak ARGS="pauses stalled-store stopped-transcoder killed-primary --rate 15000 --seconds 60"`, single runs, all on the disk, by the earlier load generator. No answer was wrong.

| At 15,000 a second | Writers' p50 and p99, ms | Freshness p99, ms | At |
|---|--:|--:|---|
| Each safekeeper in turn paused for 800 ms | 3.8, 39 | 360 | `646849c` |
| The store stalled for 30 s | 3.8, 36 | 440 | `646849c` |
| The transcoder stopped for 30 s | 3.6, 24 | 200 | `eb943b6` |

The lake got 64 to 89 new objects a minute. After half an hour a pageserver's directory had 20 GB, past the 16 GiB that bound its layers, and how much it needs is still not known.

With the primary killed, the first commit came after 1.4 s and the full rate after 13.8 s, on a cold cache. 62 sessions were cut, the backlog took 10 s more to
clear, and the p99 was not back within 25 ms in the 40 s that were left.

![Writes a second and their p99, with the primary killed after 21 s](killed-primary.svg)

### The most that it commits, against the peer

`make bench-closed-loop ARGS="--delay-ms 0,1 --peer-connections 16,128 --peer-cores 0-23/24-27/28-31 --seconds 6"`, at `89e1b15`, three rounds on a separate VM,
with 2 million bookings and no analysts. The peer has the better of its placed and unplaced runs. Only 16 and 128 connections were tried for it.

| Acknowledgements late by | Connections: ours, the peer's | Peer | Tidemark | Ratio | Goal |
|---|---|---|---|---|---|
| 0 ms | 2,000, 128 | 27,168 · 23,403 · 25,799 | 54,824 · 49,166 · 53,214 | 2.02 · 2.10 · 2.06 | 2 |
| 1 ms | 2,000, 128 | 19,943 · 19,230 · 18,954 | 52,433 · 47,695 · 53,731 | 2.63 · 2.48 · 2.83 | 2 |
| 0 ms | 16, 16 | 9,315 · 8,456 · 9,179 | 8,404 · 7,507 · 7,834 | **0.90 · 0.89 · 0.85, missed** | 1 |
| 1 ms | 16, 16 | 5,614 · 5,287 · 5,276 | 4,067 · 4,020 · 4,119 | **0.72 · 0.76 · 0.78, missed** | 1 |

On that VM, with 3 million bookings, `868c3b5` made 31,600 · 31,200 · 30,900 and `89e1b15` 54,200 · 54,300 · 53,300, in alternating runs. At 16 connections the old code was about a tenth faster.
Journals [82](82-replies-wait-in-the-gateway.md) and [83](83-a-core-for-each-worker.md) have each part's share.

### Overload

`make bench-overload ARGS="logins parents hot-row tpcc --connections 16,64,2000 --seconds 6"`, at `646849c`. Single runs, as shares of the best. The goal is 85%.

| | Best, a second | 16 connections | 64 | 2,000 | Open loop at twice the best | Latency back after |
|---|--:|--:|--:|--:|--:|--:|
| Hot parent rows, with savepoints | 2,918 | 88% | 100% | **68%** | 91% | 1.6 s |
| One hot row | 11,297 | 89% | 100% | **83%** | 91% | 1.0 s |
| TPC-C's shape | 450 | 89% | 100% | **80%** | 92% | **over 6 s** |

The runs at 2,000 include the first seconds, in which the gateway learns which sessions crowd. Arrivals that no connection had begun when the overload ended were dropped.
Kestrel's writers with two foreign keys made 30,297 a second before a snapshot was held for 20 s, and 35,216 afterwards, where they used to fall to an eighth.
2,000 connections at once were all served in **3.7 s**, and in 2.6 s in an earlier run. The goal is 3.

### On separate machines

Ten VMs in three zones by `tidemark deploy`, at `7cc6627`, measured independently. The primaries' machines had 8 cores. Any two machines, the client's too, were about 2 ms apart, and 1 ms was not to be had.

| | The gateway beside the leader | The other gateway |
|---|---|---|
| Closed loop: Kestrel's mix | 13,233 · 13,172 · 12,178 | 6,726 · 5,633 · 5,120 |
| Stepwise bookings | 3,426 · 3,361 · 4,501 | 2,025 · 2,082 · 2,344 |
| Point reads | 57,363 · 56,724 · 56,825 | 12,167 · 11,763 · 12,709 |
| p99 at 9,700 a second, in ms. The goal is 25 | **91 · 49 · 83, missed** | |
| The same with 300 analysts | **60 · 41 · 75, missed** | |

The p99 was 40 ms even at 2,000 a second. `868c3b5` made 5,968 · 5,776 · 5,775 of the mix, in runs that did not alternate with these. With `--pool-size 128` the other gateway made 11,060,
but the one beside the leader fell to 9,711: no one size suits both.

### What encryption costs

The goal is at most 5%, and **it has not been shown**. These are three pairs of 20 s at `652e243`, with 1 million bookings and writers that never pause.
The second of each pair forces TLS between nodes on loopback too. The machine's host took more of its time with each pair, so the figures
are noisy. Still, TLS was slower in all three, and the comparison must be repeated, in both orders.

| Writes a second | Pair 1 | Pair 2 | Pair 3 |
|---|--:|--:|--:|
| Without TLS | 22,658 | 17,035 | 13,621 |
| With TLS | 17,454 | 14,102 | 12,685 |
| Ratio | 0.77 | 0.83 | 0.93 |

`47bbd8f`, run before each pair without TLS, did 21,923, 29,264 and 11,977, which is too scattered to compare. Its pageservers had 0.7 to 0.8 GB,
against 1.2 to 1.3 GB now.

## Large jobs beside Kestrel's

`bench-peak JOBS --rate 7500 --bookings 6000000 --seconds 40`, at `d823e63`, in three clusters on a machine that ran nothing else. These are
**single runs, and shorter and smaller than `make bench-beside`**. A job that took longer than 36 s outlasted Kestrel's clients, so its commit
met no load. No answer was wrong. Times are in ms unless they say otherwise.

| Cluster | Job | It took | Commits, p99 | Kestrel's freshness wait, p99 | A query on an untouched table, p99 | Its own table was read after |
|---|---|--:|--:|--:|--:|--:|
| 1 | None | | 10.8 | 19 | 39 | |
| 1 | Load 20 million rows | 60 s | 20.8 | 398 | 161 | 30 |
| 1 | Update 5 million of them | 15 s | **152** | 212 | 263 | 260 |
| 1 | `VACUUM FULL` of them | 15 s | **98** | 93 | 106 | 4,440 |
| 2 | None | | 18.6 | 24 | 49 | |
| 2 | Update 5 million bookings | 99 s | **42**, and one error | 49 | 77 | 270 |
| 2 | 3 million subtransactions | 53 s | **31,916** | 303 | 580 | 690 |
| 2 | `CREATE TABLE AS` of 20 million rows | 62 s | **43** | 72 | 93 | 3,210 |
| 3 | None | | 12.7 | 19 | 40 | |
| 3 | An open `pg_dump`, with the default cache | | 14.6 | 20 | 45 | |
| 3 | 100 temporary tables a second | | 13.0 | 28 | 51 | |
| 3 | Load 20 million rows | 60 s | **26.1** | 146 | 117 | 10 |
| 3 | `CREATE INDEX CONCURRENTLY` on them | 39 s | 18.4 | 35 | 55 | 10 |

Freshness meets its goals: under 1 s for untouched tables, and under 5 s for the job's own. **Commits miss theirs**, which is twice the calm
run's p99, wherever the figure is bold. The one error's text was not kept, and only the subtransactions [have been looked into](report-log.md).
Every snapshot must consult `pg_subtrans` once one transaction has more than 64, so the rate falls below what is offered, as it does on stock PostgreSQL.
The 32 s are the load's backlog: a bystander's slowest commit took 0.13 s.
A pageserver's own process had at most 2.3 GB, the query node 3.6 GB, and the primary pinned at most 723 MB, during the loads.

## Commits

`make bench-commit ARGS="throughput hot-row --runs 1 --seconds 8 --bookings 500000"`, at `c7fb0e0`.
Kestrel's mix, closed loop, in writes a second. The goal is to beat the peer.

| Clients | Peer | Tidemark, direct | Ratio | Tidemark, gateway | Ratio |
|---|---|---|---|---|---|
| 16 | 9,169 · 7,471 · 9,482 | 9,247 · 7,882 · 9,680 | 1.01 · 1.06 · 1.02 | 8,463 · 6,650 · 8,786 | **0.92 · 0.89 · 0.93, missed** |
| 128 | 25,152 · 19,595 · 24,618 | 35,555 · 27,203 · 32,103 | 1.41 · 1.39 · 1.30 | 29,547 · 30,319 · 28,281 | 1.17 · 1.55 · 1.15 |

At 128 clients p99 was 50 to 69 ms for the peer and 10 to 14 ms for Tidemark. At 16 it was 2.7 to 3.7 ms for the
peer and 4.4 to 6.6 ms for Tidemark. [Journal 02](02-the-commit-path.md) explains the miss.

One row, with 1 ms added to acknowledgements, through the gateway: 6,568 · 7,611 · 7,619 updates a second from
16 clients, and 11,333 · 13,036 · 13,086 from 32. The goal is 5,000.

## Failures and pages

`make bench-commit ARGS="pauses failover pages --runs 1 --seconds 9 --bookings 500000"`, at `c7fb0e0`.

| Measure | Result | Goal |
|---|---|---|
| Commit p99 with each safekeeper in turn paused 800 ms in every 3 s, over the calm p99, at 9,600 a second | 0.96 to 1.18 in nine runs | 1.5 |
| The slowest commit meanwhile | 45 ms; 42 ms when calm | far from 800 ms |
| From killing the primary and deleting its directory to the next commit, store at 2 to 5 s, 52 MB | 1.44 · 1.37 · 1.37 s | 3 s |
| The same, 254 MB | 1.37 · 1.36 · 1.35 s | no slower |
| One pageserver's ingest | 127 · 136 · 132 MB/s, or 365,000 to 388,000 of Kestrel's writes a second | 120,000 |
| The slowest page read with a replica paused | 102 · 101 · 102 ms | 1 s |
| A page from a pageserver's disk into PostgreSQL, p50 | 0.39 · 0.34 · 0.37 ms | |
| The same, p99 | **1.69 · 1.45 · 1.68 ms, missed** | 1 ms |

Answering a lone read on its connection's thread cut the time inside the pageserver by two thirds
([journal 12](12-a-lone-read-is-answered-in-place.md)), which was not enough. We have not profiled the
tail on a quiet machine. The suspects are pages with a long chain of changes, and the wake-ups of the
supervisor's threads on the way.

## Analytic queries

`make bench-queries` times each of Kestrel's queries against DuckDB on the same rows as plain Parquet, and over
the tail of a store that has stalled for five minutes. On a busy machine, with 10 million bookings, the mix took
1.3 cores to DuckDB's 5.3, and a query over that tail took 0.9 to 1.2 times the CPU that it took over files.
[Journal 41](41-filters-in-the-scan-over-decoded-columns.md) has each figure, and what favours us in them. No totals are kept there.

`make bench-queries BOOKINGS="20000000 live"` runs the mix beside bookings and cancellations at the peak rate, without [kept totals](../docs/sql.md#aggregates-that-are-asked-again-and-again)
and with them. On 32 cores of an AMD EPYC, 30 queries a second took 2.0 and 2.1 cores without them, and 3.0 in a run whose host was short of CPU.
With them, `revenue_by_week` took 48 ms of CPU instead of 528, in one run. The whole mix with them has not been measured at that size, so the goal of one core is not shown.
[Journal 94](94-totals-that-are-kept-of-each-file.md) has each query.

## One durable copy

`make bench-images ARGS="--bookings 10000000 --rate 5000 --seconds 480 --retention 60s"`: one run of a development build, with a load
average above 100 and the store at 2 to 5 s. [Journal 31](31-what-images-cost.md) has another, at the default retention.

| Measure | Result | Goal |
|---|---|---|
| The bucket after `checkpoint --compact`, against PostgreSQL's 2.0 GiB | 18% | under half |
| Most new Iceberg files in a minute, at 4,500 writes a second | 88 | 100 |
| Live data files, from the second minute on | 30 to 35 | level |
| Bytes uploaded for each byte of log | 4.2; 1.6 at the default retention | |
| The wait for a cold page | 4.1 s (3.2 to 5.0); 0.2 s with no delay at the store | one request |

A second run, of a release build at `05e5d9c`, had 5 million bookings, a retention of 30 s, and 8,256 of the 10,000 writes a second that
it asked for. Its VM was short of CPU, and ran the next benchmark at the same time. It wrote at most 91 Iceberg files in a minute and 2.8 bytes for
each byte of log. A cold page took 4.7 s (3.6 to 5.1), or 0.19 s with no delay. After `checkpoint --compact`, `tidemark usage` showed:

| MiB | Parquet | Skeletons | Indexes | TOAST | Catalogs | Changes and log | Metadata | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The bucket | 130.4 | 2.4 | 49.1 | 0 | 2.2 | 0.2 | 4.4 | **188.8, or 19%** |
| PostgreSQL | 617.2 | | 359.9 | 0 | 19.2 | | | 996.4 |

That is the newest state. History comes on top: at the default retention, the run in journal 31 ended at 213%.

`make bench-skeletons ARGS="--bookings 1000000 --rate 2000 --seconds 30"`, in that same run. MB of pages that one core rebuilds in a
second, as the median and the range:

| `booking`, after writes | Kestrel's other tables | Incompressible TOAST | lz4 values | jsonb | pglz values |
|--:|--:|--:|--:|--:|--:|
| 138 (138-139) | 205 to 351 | 507 (258-560) | 93 (90-93) | 54 (54-56) | 21 (20-22) |

## Faults

[faults.md](runs-under-faults.md) has how long each kind interrupts service, also on separate VMs that lose power.

## Ten minutes at e56d42f9

`tidemark bench` at 40,000, on 32 cores of an AMD EPYC that ran nothing else, with the store at 2 to 5 s. No answer was wrong, and no run kept every limit. Times are in ms.

| | First | Second | Third |
|---|--:|--:|--:|
| Writes, p50 and p99 | 5.1, **106** | 4.1, 17.9 | 4.5, **5,997** |
| The wait for freshness, p99 | **1,018** | **1,166** | **3,111** |
| Short queries, worst p95 | 806 | 760 | **2,386** |
| Errors | 1: the disk was full | 0 | 2: `latest` was refused |
| Cores stolen in the first four minutes | 1.7, 1.3, 0.7, 0.3 | 0.1, 0, 0, 0 | 1.6, 3.9, 0.2, 0 |
| GB on disk | 67 | 48 | 46 |

## What the manual said of earlier builds

**It keeps the rate for the job's ten minutes, with no error and no wrong answer. One run of three kept every limit, and two missed the writers' p99.** Each had 20 million bookings, and no link-time optimisation. It needs 60 GB of disk. Times are in ms, and count from each request's scheduled start.

| | Three runs | Limit |
|---|--:|--:|
| Writes a second | 39,996 · 40,012 · 39,995 | |
| Writes, p50 | 3.6 · 3.8 · 3.8 | |
| Writes, p99 | 14.4 · **30.2** · **164** | 25 |
| Short queries, worst p95 | 291 · 324 · 333 | 1,000 |
| Scans, worst p95 | 406 · 397 · 428 | 10,000 |
| The wait for freshness, p50 | 51 · 53 · 53 | 100 |
| The wait for freshness, p99 | 296 · 548 · 344 | 1,000 |
| Cores stolen by the host | 0.02 · 0.12 · 0.13 | |

Both misses came in the first minute, while the host took a core. [Journal 223](223-three-runs-of-ten-minutes.md) has each role's cores and the roofline. Earlier builds ran the same job, shortened:

| Build | Bookings, seconds | Writes a second | Their p99, ms | Cores stolen |
|---|---|--:|--:|--:|
| `7f11d97`, in turn with the above | 2 million, 20 | 40,012 · 34,683 · 39,981 | 69 · 2,748 · 66 | 0.1 · 1.6 · 0.0 |
| `c95c544`, on a shared machine | From 1 million, 15 | 16,715 · 16,712 · 17,554 | 8,757 · 8,765 · 8,454 | 0.5 · 0.3 · 0.1 |
| `5f178e56`, in turn with that | From 1 million, 15 | 40,042 · 39,991 · 39,925 | 136 · 197 · 91 | 0.6 · 0.1 · 0.2 |

## Other figures of earlier builds

As the manual had them at `9a38e50d`. † marks those from before `e56d42f9`.

### On separate machines

† Ten VMs in three zones, all 2 ms apart, with 8 cores for each primary. Flat out, Kestrel's writers made 12,178 to 13,233 a second through the gateway beside the leader, and 5,120 to 6,726
through the other. At 9,700 a second their p99 was **91 · 49 · 83 ms**.

### What faults cost †

The longest time in seconds in which no client got a commit, or an answer at `latest`: the median, and the worst. They are from `make chaos`, with a development build on an overloaded machine.
[The journal](runs-under-faults.md) has all 40 kinds, and losses of power on separate machines.

| Fault | No commit | No `latest` |
|---|--:|--:|
| The leader is killed | 1.6, 2.1 | 1.1, 1.1 |
| The leader is cut off | 1.9, 2.3 | 1.1, 1.1 |
| A handover | 1.1, 1.1 | 0.2, 0.3 |
| A safekeeper is killed | 0.06, 0.12 | 0.5, 0.6 |
| A pageserver is killed | 0.04, 0.08 | 0.2, 1.4 |
| The store stalls | 0.03, 0.05 | 0.1, 0.5 |
| Everything is killed and started | 3.0, 5.5 | 2.2, 14 |

### Large jobs

† `make bench-beside`, in single, shortened runs at 7,500 writes a second. Alone, the commits' p99 was 11 to 19 ms. The wait for freshness stayed under 0.4 s beside each job.

| Job | Commits' p99, ms |
|---|--:|
| An open `pg_dump` | 15 |
| `CREATE INDEX CONCURRENTLY` | 18 |
| Loading 20 million rows | 21 · 26 |
| Updating 5 million | 152 · 42 |
| `VACUUM FULL` of 20 million | 98 |
| 3 million subtransactions, which slow stock PostgreSQL too | 31,916, as a backlog |

### PostgreSQL 15 and 18

`tidemark bench --bookings 2000000 --time 20s`, three runs of each in turn, with no link-time optimisation. None had an error or a wrong answer. The runs cannot tell the versions apart.

| Writes' p99 in ms, at 40,000 a second | 15 | 18 |
|---|--:|--:|
| Kestrel's schema | 620‡ · 79 · 48 | 53 · 131 · 40 |
| With two foreign keys | 2,497‡ · 121 · 106 | 216‡ · 106 · 228 |

‡ The host took 1.8 to 4.3 cores. The slowest run made only 35,495 writes a second.

## What the manual had at cc54789b

† marks figures from before `e56d42f9`. [Journal 445](445-variants-and-faults-at-the-peak.md) has the runs that replaced them.

### Against replicated PostgreSQL †

`make bench-closed-loop`, in runs of 6 s with 2 million bookings and no analysts. The peer is stock PostgreSQL with two standbys, of which one must confirm each commit.

| Acknowledgements late by | Connections: ours, the peer's | Tidemark, writes a second | Times the peer's |
|---|---|--:|--:|
| 0 ms | 2,000, 128 | 54,824 · 49,166 · 53,214 | 2.02 · 2.10 · 2.06 |
| 1 ms | 2,000, 128 | 52,433 · 47,695 · 53,731 | 2.63 · 2.48 · 2.83 |
| 0 ms | 16, 16 | 8,404 · 7,507 · 7,834 | **0.90 · 0.89 · 0.85** |
| 1 ms | 16, 16 | 4,067 · 4,020 · 4,119 | **0.72 · 0.76 · 0.78** |

In single runs of a later build, 16 connections made only **0.65** of the peer's rate, and TLS between all nodes cost **14%**. With a hot row or TPC-C's shape, 2,000 connections made 94 to 95% of the best rate (`make bench-overload`).

`5f178e56` was measured only on a host that stole cores, where both sides made half these rates or less. The ratios were 2.82 · 2.81 · 2.12, and **0.77 · 0.30 · 0.51** with 16 connections.
With the analysts, at 10,000 writes a second for 15 s (`make bench-job`), the writers' p99 was 432 · 38 · 33 ms against the peer's 223 · 345 · 652. The short queries' worst p95 was 94 · 63 · 77 ms against 1,077 · 1,225 · 717, and the peer gave 59 to 80 stale answers in each run, against none.

### Faults at the peak

`make bench-faults`, at 40,000 writes a second. These are single, short runs with 4 to 5 million bookings. [Journal 182](182-the-peak-through-faults.md) has the worse ones, on hosts that stole cores.

| Fault | Outcome |
|---|---|
| The leader is killed | The first commit after 1.3 s, the full rate after 2.3, and the p99 back after 7.3 |
| A handover | 0.3, 1.4 and 6.4 s, with no error |
| A safekeeper or a pageserver is killed | The limits held |
| Safekeepers pause, or the store stalls for two minutes | **1.5%** of writes took over 25 ms, as did 2.2% with no fault |

### Queries and history

`make bench-queries BOOKINGS="20000000 live"`: Kestrel's 30 queries a second took 0.72 to 0.89 cores in three runs †, with an earlier form of [kept totals](../docs/sql.md#speed-and-memory).

History comes on top: † at the default retention, a run of eight minutes ended at 213%.

From 1 query node to 4 (`make bench-scatter`, one run), TPC-H's query 1 was 2.53 times as fast, and its query 3 slower.

A sparse 12 TB was split from 4 shards to 8 in 82 s, with a p99 of 35 ms, in a development build.

A source of 641 MB caught up in 20 s, and its writers stopped for 1.0 s.

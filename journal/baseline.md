# The baseline

The first version that does Kestrel's whole job. Later versions are measured against it.

**Commit `c95c544522cfe67ede7ae5feb5b83e2f4d81028b`, tagged `baseline`.**

All figures are from an otherwise idle 32-core virtual machine (AMD EPYC, one disk), with the cluster and the load
on it, every fsync on, and the store at 2 to 5 s a request. These runs are smaller and much shorter than the job as
specified: they fix a starting point, and do not claim the job.

## Against the peer, in the same run

`make bench-job`: 5 million bookings, 30 s runs, 10,000 writes a second asked for, 128 writers' connections,
300 analysts at 30 queries a second. The two systems took turns, three times each. The peer is stock PostgreSQL with
two standbys and `ANY 1`, with its analysts on a standby. Times are in ms.

| | Tidemark | Peer |
|---|---|---|
| Writes a second | 9,975 · 10,024 · 9,983 | 2,334 · 3,459 · 3,700 |
| Write p99, from its scheduled start | 10.0 · 9.7 · 9.7 | 22,561 · 18,940 · 18,334 |
| Freshness wait p50 | 7.9 · 7.4 · 7.8 | does not wait |
| Freshness wait p99 | 32.5 · 26.4 · 16.2 | |
| From a commit to an answer that shows it, p99 | 25 · 30 · 23 | 54 · 133 · 2,550 |
| Stale first reads | 0 of 1,451 | 49 of 273 |
| `demand_now` p95 | 25 · 22 · 22 | 560 · 531 · 500 |
| `price_board` p95 | 33 · 37 · 32 | 1,245 · 638 · 481 |
| `busiest_lanes_now` p95 | 46 · 46 · 41 | 57,246 · 40,370 · 43,123 |
| `revenue_by_week` p95 | 53 · 54 · 51 | 59,441 · 45,482 · 45,482 |
| `cancellations_by_segment` p95 | 47 · 50 · 47 | 57,377 · 44,597 · 46,203 |
| Errors | 0 | 53 · 81 · 73; those we read were conflicts with recovery |
| Wrong answers | 0 | 0 |

Read the peer's write rate with care. Its standby shares the machine with its primary, and the analysts' scans take
every core. Without analysts it commits about 25,000 a second here ([benchmarks](runs-of-the-benchmarks.md)).

Tidemark's roles in the last of those runs:

| | primary | safekeepers | gateway | query | pageservers | store | the load |
|---|---|---|---|---|---|---|---|
| Cores | 4.3 | 1.1 | 1.0 | 1.0 | 0.7 | 0.0 | 0.8 |
| MB | 195 | 93 | 8 | 1,019 | 1,795 | 26 | 53 |

The primary's memory is measured as its sessions end, and misses the shared buffers that only they had touched.

## At the specified size

Single runs of `tidemark bench` with 20 million bookings and 300 analysts, a few commits before the baseline.

| Asked for | Writes a second | Write p99 | Freshness wait p50, p99 | Slowest query's p95 |
|---|---|---|---|---|
| 10,000 a second, 128 connections, 30 s | 9,998 | 16.5 ms | 8.3 and 32.7 ms | 139 ms |
| 40,000 a second, 2,000 connections, 15 s | **14,282** | **9.7 s** | 70 and 295 ms | 1.0 s |

The second is the job's own rate, and is far from met. Each connection is a backend, and 2,000 of them used 13 cores
for that rate. Pooling in the gateway is the next step.

# Three runs of ten minutes

## The job

`6fddb6f9` with PostgreSQL 15 and no link-time optimisation, on one fresh machine of 32 cores. Each run had a new cluster: `up --store-latency 2s..5s`, then `bench` with its defaults. These are all the runs that there were.
None had an error or a wrong answer, and each ended with 51 or 52 GB. Times are in ms.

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
| Stolen in the first minute | 0.0 · 1.0 · 1.0 | |
| Seconds with a p99 over 25 | 9 · 39 · 33 | |
| Those after the second minute | 3 · 1 · 1 | |
| Those with a steal under 0.3 | 9 · 3 · 6 | |

**One run of three kept every limit.** The other two lost the writers' p99 in their first minute, while the host took a core.
*Guess:* that steal is our own doing, since in both it followed the deletion of the 51 GB of the run before, and a new load. A rest between runs would tell.

The analysts' limits, which [journal 171](171-the-backgrounds-bursts.md) missed, held in all three. No change was aimed at them since, and the machine was another, so we claim no gain.

## The roofline

From the first run. The last column is extrapolated.

| | Cores | µs a write | Full at, writes a second |
|---|--:|--:|--:|
| Stock PostgreSQL's backends alone, over TCP with no fsync, as measured earlier | | 187 | 91,000 on 17 cores |
| Both primaries | 9.7 | 244 | |
| The gateway | 4.7 | 119 | |
| Those together | 14.5 | 362 | **47,000** on their 17 |
| Pageservers, the query node and the store | 4.7 | 118 | 68,000 on their 8 |
| Safekeepers | 1.3 | 34 | |
| The load | 2.2 | 54 | |
| All | 22.7 | 568 | 56,000 on 32 |

So 40,000 is 85% of what the transactions' cores can do, and a backlog clears slowly. The largest item that is not PostgreSQL's is the gateway's hop. Its profile is [flat but for wake-ups](220-the-peak-on-a-host-that-steals.md), so 50,000 takes fewer hops or more cores.

## Earlier builds

The same job with today's load generator, but short and small. No run had an error or a wrong answer. `5f178e56` is of the same day as `6fddb6f9`, and alone had link-time optimisation. Its second run also missed the short queries' and freshness's limits, by 5%.

| Build | Bookings, seconds | Writes a second | Their p99, ms | Cores stolen |
|---|---|--:|--:|--:|
| `7f11d97`, in turn with the above | 2 million, 20 | 40,012 · 34,683 · 39,981 | 69 · 2,748 · 66 | 0.1 · 1.6 · 0.0 |
| `c95c544`, on a shared machine | From 1 million, 15 | 16,715 · 16,712 · 17,554 | 8,757 · 8,765 · 8,454 | 0.5 · 0.3 · 0.1 |
| `5f178e56`, in turn with that | From 1 million, 15 | 40,042 · 39,991 · 39,925 | 136 · 197 · 91 | 0.6 · 0.1 · 0.2 |

**We expected `7f11d97` not to keep up, and on a calm host it does**, at this size. Every one of its seconds had a p99 over 25 ms, against 2 to 7% of today's. It was not run for ten minutes or with 20 million bookings.

## Replicated PostgreSQL

`5f178e56`, in turn with the peer, with 2 million bookings. Nothing else ran, but the host took 1.3 to 3.1 cores in the job's runs, and 4.6 just before the closed loop's. **Both sides made half their usual rates or less**, so even the ratios are rough.

| `bench-commit closed-loop --seconds 6` | Tidemark, writes a second | The peer | Ratio |
|---|--:|--:|--:|
| 2,000 connections, and the peer's 128 | 25,934 · 29,767 · 26,939 | 9,186 · 10,598 · 12,717 | 2.82 · 2.81 · 2.12 |
| 16 each | 1,824 · 1,408 · 2,877 | 2,366 · 4,700 · 5,679 | **0.77 · 0.30 · 0.51** |

| `bench-commit job --seconds 15 --rate 10000` | Tidemark | The peer |
|---|--:|--:|
| Writes, p99 | 432 · 38 · 33 | 223 · 345 · 652 |
| Short queries, worst p95 | 94 · 63 · 77 | 1,077 · 1,225 · 717 |
| Scans, worst p95 | 154 · 174 · 182 | 1,549 · 1,802 · 1,764 |
| Stale answers | 0 · 0 · 0 | 80 · 59 · 74 |
| Cores stolen | 3.1 · 1.3 · 2.4 | 1.9 · 1.6 · 2.6 |

## For whoever goes on

Take the peer's figures again on a calm host. `bench --search` and `make bench-faults` have not been run on this code, so the faults' figures are still [journal 182](182-the-peak-through-faults.md)'s single runs.

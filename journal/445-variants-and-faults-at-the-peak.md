# Variants and faults at the peak

[Journal 381](381-the-peak-within-every-limit.md) ran only the plain job on PostgreSQL 15. These are the first runs of that code on 18, on a real schema, on a small cache and through faults at full length.
**18 keeps every limit, and so does the job while the store stalls or the transcoder stops. Every harder variant misses.** No answer was wrong.

Each is one run, on 32 cores of an AMD EPYC that ran nothing else, with thin link-time optimisation, 20 million bookings and the store at 2 to 5 s. Times are in ms.

## Variants

`scripts/time-peak` with `--time 120s`, at `cc54789b`, in this order on one machine. None had an error.

| | 18 | 18, `--real-schema` | 15, `--real-schema` | `--primary-cache 256MB` | `--rate 60000` |
|---|--:|--:|--:|--:|--:|
| Writes a second | 40,006 | **38,797** | **10,965** | **26,302** | 59,994 |
| Writes, p50 and p99 | 3.6, 24 | 12, **3,201** | 10,207, **65,044** | 14,475, **40,337** | 8.8, **636** |
| Freshness, p50 and p99 | 44, 200 | **123, 2,873** | 36, **1,418** | **123, 1,265** | **148, 1,689** |
| Short queries and scans, worst p95 | 262, 519 | **2,304**, 3,443 | **1,074**, 1,622 | **1,338**, 6,496 | **1,947**, 5,878 |
| CPU a write, µs | 351 | 489 | 1,279 | 694 | 313 |
| Backends' time for a transaction, in a typical second | 0.17 | 0.29 | 1.2 | 0.35 | 0.17 |
| Idle cores then: the transactions', the background's | 4.6, 1.1 | 0.7, 0.6 | 3.8, 1.5 | 1.3, 0.3 | 0.5, 0.4 |
| Cores stolen, in each minute | .18, .07 | .9, .02 | .23, .03 | .17, .52 | .32, .05 |

- **The real schema on 18, the small cache and 60,000 are short of CPU**, on both shares of the cores. The small cache fetches 20,000 pages a second, and a write then costs twice as much. Its goal was 35,000, from 19,635.
- **The real schema on 15 had gained nothing** over the 11,236 of `e56d42f9`. In its worst seconds it made 140 writes, with 15 cores idle and 5 s in the gateway's queue. This was before `bf0bf4b4` changed which long transactions the shim remembers.
- The final check took 214 s on 18 with the real schema, against 43 s without. The cause was not looked for.

## Faults

The first line of `make bench-faults` ran at `cc54789b` while the host stole half the machine. It was behind before any fault, so it says little but that nothing was lost: both views agreed on 25.9 million rows.

| Stage, and seconds | Writes a second | The median second's p99 | Errors | Cores stolen | |
|---|--:|--:|--:|--:|---|
| None, 60 | 13,750 | 22,331 | 0 | 15.9 | |
| Pauses, 30 | 16,992 | 48,464 | 0 | 15.1 | |
| A killed safekeeper, 30 | 24,944 | 62,980 | 0 | 11.9 | |
| A killed pageserver, 60 | 25,736 | 79,299 | 0 | 11.7 | |
| A killed leader, 120 | 38,762 | 109,380 | 1,378 | 8.0 | The first commit after 1.2 s |
| A handover, 40 | 71,226 | 79,364 | 0 | 0 | The first commit after 0.3 s |

The next runs were at `93bcabe2`, on another machine, with `--no-verify`: the job's own checks ran, but no comparison row by row. The first four stages are one run.

| Stage, and seconds | Writes a second | The median and the worst second's p99 | Errors | Cores stolen | |
|---|--:|--:|--:|--:|---|
| None, 20 | 39,975 | 19, 155 | 0 | 1.9 | **5.7%** of writes took over 25 ms |
| Pauses, 30 | 39,950 | 13, 49 | 0 | 0.8 | Every limit on latency held |
| A killed leader, 40 | 39,941 | 13, 1,594 | 513 | 0.4 | The first commit after 1.4 s, the full rate after 2.7, the p99 after **6.7**. The goal is 5 |
| A handover, 30 | 40,017 | 14, 521 | 0 | 0.8 | 0.3, 1.6 and 4.6 s |
| The store stalls for 300 of 400 | 40,003 | 10, 125 | 0 | 0.2 | Writes' p99 13, freshness's 158. **125** files a minute afterwards |
| The transcoder stops for 300 of 400 | 40,016 | 10, 96 | 0 | 0.1 | 11 and 77. **107** files a minute |

The goal is under 100 files a minute. It is counted over the 100 s after the fault, so it includes the arrears. Through the stall a safekeeper's disk reached 6.1 GB, and a pageserver's 14.3.
Delete markers were not followed long enough to call them level.

## Flat out

`bench-commit closed-loop --seconds 6 --delay-ms 0,2 --peer-connections 16,128`, at `93bcabe2`. It was the first thing on a fresh machine, whose host stole 1.9 cores on average. The peer's rate varied twofold.

| Writes a second | 0 ms | 2 ms |
|---|--:|--:|
| Tidemark, 2,000 connections | 38,050 · 32,406 · 24,374 | 40,938 · 59,094 · 59,894 |
| The peer, 128 | 17,568 · 21,117 · 10,072 | 16,297 · 16,878 · 15,859 |
| The ratio of medians, for a goal of 3 | **1.84** | 3.63 |
| Tidemark, 16 | 6,473 · 5,291 · 8,346 | 2,682 · 3,145 · 3,176 |
| The peer, 16 | 7,034 · 7,990 · 3,860 | 3,795 · 4,217 · 4,099 |
| The ratio, for goals of 1.0 and 0.8 | **0.92** | **0.77** |

The runs at 0 ms came first, and are slower than those at 2 ms. *Guess:* the steal fell on them. It was not sampled by run.

## Not run

50,000 a second, 30 GB behind a cache of 4 GB, a change stream or replicas beside the job, and a killed safekeeper or pageserver on a calm host.

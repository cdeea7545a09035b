# The final code at the peak

**At 40,000 writes a second, three runs of ten minutes kept every limit. Three of two minutes, on another machine, all missed the writers' p99**, and one of those had a calm host.
These are all the runs. None had an error or a wrong answer. The conditions are those of [journal 445](445-variants-and-faults-at-the-peak.md), with `scripts/time-peak`. Times are in ms.

## Ten minutes

`e019f883`, one after the other on a fresh machine.

| | First | Second | Third | Limit |
|---|--:|--:|--:|--:|
| Writes a second | 39,995 | 39,991 | 39,989 | |
| Writes: p50, p99, most | 3.3, 11, 245 | 3.4, 11, 302 | 3.4, 11, 503 | p99: 25 |
| Freshness: p50, p99 | 38, 114 | 39, 113 | 39, 112 | 100, 1,000 |
| Short queries and scans, worst p95 | 121, 163 | 122, 159 | 120, 134 | 1,000, 10,000 |
| Seconds with a p99 over 25: in the first minute; later | 3; 3 | 11; 2 | 1; 3 | |
| CPU a write, µs | 336 | 338 | 342 | The goal is 220 |
| GB on disk | 51 | 51 | 50 | The goal is 30 |
| Cores stolen, in the worst minute | 0.04 | 0.05 | 0.09 | |

## In turn with e56d42f9

A is `e56d42f9`, and B is `197ca6e3`. Each run lasted 120 s, not the 200 of [journal 381](381-the-peak-within-every-limit.md), for lack of time. Each build ran its own `bench`.

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B |
|---|--:|--:|--:|--:|--:|--:|
| Writes a second | 39,984 | 40,009 | 39,964 | 40,012 | 39,978 | 40,010 |
| Limits missed | 5 | 1 | 1 | 1 | 2 | 1 |
| Writes, p50 | 5.5 | 4.5 | 6.6 | 3.9 | 6.2 | 3.5 |
| Writes, p99 | **324** | **528** | **122** | **218** | **559** | **68** |
| The median second's p99, in each minute | 21, 20 | 14, 13 | 29, 28 | 14, 10 | 21, 29 | 10, 10 |
| Seconds with a p99 over 25, likewise | 24, 20 | 22, 13 | 34, 33 | 10, 2 | 21, 45 | 6, 0 |
| Freshness, p50 and p99 | 75, **1,404** | 46, 234 | 59, 825 | 42, 227 | 63, **1,251** | 39, 202 |
| Short queries, worst p95 | **1,258** | 169 | 524 | 177 | 555 | 246 |
| Scans, worst p95 | 1,552 | 389 | 718 | 3,287 | 3,983 | 1,267 |
| CPU a write, µs | 402 | 354 | 407 | 349 | 403 | 343 |
| Loading 20 million bookings, s | 86 | 38 | 82 | 42 | 78 | 33 |
| GB on disk | 35 | 29 | 36 | 31 | 33 | 29 |
| Cores stolen, in each minute | .61, .45 | 1.1, 1.2 | .92, .82 | .81, .16 | .78, .83 | .02, .06 |

B is better by more than A's range in freshness's p99, CPU and loading, and in every run's median second. **The writers' p99 shows no gain**: B was worse in two pairs of three.

Run 6 missed without steal. All six of its slow seconds were in its first minute, as were most of those in the ten minutes. In two minutes, 1% of the writes is 1.2 s of them, against 6 s in ten, so the same start weighs five times as much.
That is the likely cause, and is not shown. `197ca6e3` also has changes of the shim that `e019f883` lacks, and was not run for ten minutes. Nothing later was timed.

## The first version

`c95c544` cannot take the job, so it ran short and small: once, for 20 s, on 2 million bookings, offered 40,000 a second. Each build ran its own `bench`, and the host stole under 0.1 cores.

| | `c95c544` | `197ca6e3` |
|---|--:|--:|
| Writes a second | **16,708** | 39,972 |
| Writes, p50 and p99 | 5,526, **11,633** | 3.3, 23.5 |
| Freshness, p50 and p99 | 71, 689 | 30, 60 |

`--real-schema` was not run again after `bf0bf4b4`, which aims at its collapse on 15.

# Where the time goes

**The writers' p99 is a queue for the transactions' cores, and the slow waits for freshness are a queue for the background's.** Both shares are nearly full, so a small loss of CPU becomes a backlog.

`make time-peak ARGS="--time 270s"`: 40,000 writes a second, 20 million bookings, the store at 2 to 5 s, PostgreSQL 15, no link-time optimisation. One machine of 32 cores (AMD EPYC) that ran nothing else, with 75 GB of disk.
**That is about the largest size that the machine holds, not 12 TB, and the runs are 270 s, not ten minutes.** [The benchmarks' page](../docs/benchmarks.md#where-the-time-goes) explains the measures. Times are in ms.

## Every run

In the order in which they ran. A is `e56d42f9`. B is `15b624c1`, which adds a few fixes and no work on speed. None had an error or a wrong answer, and **none kept every limit**.

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| Writes a second | 39,995 | 39,995 | 39,992 | 39,997 | 40,023 | 39,995 | |
| Writes, p50 | 7.4 | 7.8 | 5.4 | 4.9 | 4.7 | 5.0 | |
| Writes, p99 | **181** | **112** | **84** | **72** | **82** | **66** | 25 |
| Freshness, p50 | **176** | **127** | 81 | 65 | 59 | 72 | 100 |
| Freshness, p99 | **1,922** | **1,667** | **1,127** | 850 | 652 | 924 | 1,000 |
| Short queries, worst p95 | **1,292** | **1,778** | 879 | 533 | 546 | 627 | 1,000 |
| Scans, worst p95 | 1,243 | 1,656 | 1,146 | 485 | 574 | 826 | 10,000 |
| Cores stolen, by minute | 1.7 1.8 .5 .08 .04 | .85 .45 .42 1.2 .76 | .38 .24 .58 .05 .42 | .21 .3 .06 .03 .08 | .53 .14 .02 .01 .01 | .12 .58 .06 .02 .01 | |
| Seconds with a p99 over 25, by minute | 51 59 33 4 0 | 39 33 25 48 24 | 24 13 40 2 14 | 14 19 2 0 1 | 27 11 1 0 0 | 8 32 5 0 2 | |
| Those with 0.3 cores stolen or more | 143 | 161 | 72 | 25 | 28 | 34 | |
| The gateway's and primaries' CPU a write, µs | 422 | 428 | 412 | 404 | 398 | 404 | |
| GB on disk | 38 | 41 | 50 | 49 | 45 | 44 | |
| Loading; the last checks, s | 89; 27 | 77; 25 | 78; 22 | 76; 19 | 73; 25 | 70; 22 | |

The runs follow the steal, and cannot tell A from B. A write took 362 µs in [journal 223](223-three-runs-of-ten-minutes.md), on another machine and without the sampler, which uses 0.15 of the background's cores.

## A write

Each pair is the typical seconds / the slowest 3% of seconds. The stages are means over all 48,000 transactions a second, lookups included. **No single request was traced**, so the slowest seconds stand for the slowest 1% of requests.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | The least |
|---|--:|--:|--:|--:|--:|--:|--:|
| Those seconds' p50 | 7.4 / 166 | 7.6 / 92 | 5.3 / 57 | 4.8 / 55 | 4.6 / 49 | 4.8 / 50 | **0.5** |
| Their p99 | 31 / 255 | 31 / 187 | 23 / 141 | 19 / 110 | 19 / 117 | 19 / 130 | |
| The load's own lateness, p50 | .82 / 0 | .82 / 0 | .77 / .08 | .76 / .41 | .75 / .35 | .76 / .19 | 0 |
| **Queue in the gateway** | 1.9 / **27** | 2.1 / **20** | .79 / **23** | .53 / **20** | .44 / **21** | .6 / **21** | 0 |
| The gateway runs | .11 / .12 | .11 / .13 | .11 / .12 | .11 / .12 | .1 / .12 | .11 / .13 | 0.03 |
| The backend runs | .22 / .25 | .23 / .24 | .22 / .25 | .21 / .25 | .21 / .24 | .21 / .26 | 0.11 |
| It waits for a core | .02 / .06 | .02 / .05 | .02 / .05 | .02 / .04 | .02 / .03 | .02 / .05 | 0 |
| **Replies held for the quorum** | **4.9** / 9.6 | **4.8** / 9 | **3.9** / 7.7 | **3.5** / 6.2 | **3.4** / 6.2 | **3.5** / 8.9 | 0.25 |
| Within that, one group of commits | 2.3 / 5 | 2.4 / 4.7 | 1.9 / 3.9 | 1.7 / 4 | 1.7 / 3.2 | 1.8 / 4.6 | 0.25 |
| Within that, a safekeeper's sync | .57 / 1.2 | .58 / 1.1 | .46 / .87 | .42 / .85 | .41 / .69 | .43 / 1.1 | 0.15 |
| Idle, of the transactions' 17 cores | 1.5 / .82 | 1.1 / .62 | 1.8 / .52 | 2 / .8 | 2.3 / .76 | 2.1 / .78 | |
| Cores stolen | .68 / 2.1 | .62 / 2 | .18 / 1.1 | .06 / .79 | .04 / .72 | .05 / 1.4 | |

Row locks cost at most 0.03. Pages fetched were under one a second, and nothing was throttled or stalled on memory.
The slowest seconds' stages do not add up to their p50: 2,000 connections hold only 42 ms of traffic, and the rest waits in the load for a connection.

**How the least was counted.** Before each run, the idle machine took 116 to 193 µs for a sync of 8 kB, and 85 to 113 for a round trip on loopback (from Python).
One request needs a round trip from the client (0.1), a bare relay (0.03) and a warm stock backend (0.11), both measured earlier on another machine, a round trip to the safekeepers (0.1) and one sync (0.15).
So the typical write takes **ten times the least**, and its CPU is three times the 135 µs of that relay and backend.

## The wait for freshness

Runs 1 and 6 kept the next section's figures instead. Seconds are ranked by their slowest probe.

| Run | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|
| The queries' mean wait | 204 / 1,353 | 108 / 670 | 74 / 455 | 70 / 438 |
| A step of the query node | 40 / 5.4 | 36 / 34 | 29 / 50 | 26 / 76 |
| Steps a second | 16 / 3.9 | 20 / 8 | 23 / 9.6 | 25 / 8 |
| **A pageserver's difference** | 81 / **275** | 52 / **176** | 34 / **113** | 33 / **157** |
| Thousands of pages compared a second | 20 / 10 | 23 / 14 | 24 / 17 | 24 / 19 |
| MB of log yet to be applied | .48 / 4.8 | .24 / 3 | .14 / 1.2 | .12 / .34 |
| Idle, of the background's 8 cores | .88 / .12 | 1 / .32 | 1.4 / .3 | 1.6 / .16 |
| Pageservers' threads that wait for a core | 4.5 / 14 | 3.7 / 9.1 | 2.6 / 7.8 | 2.5 / 6.9 |
| Queries' threads that do | 3.1 / 7.8 | 2.2 / 8.7 | 1.5 / 3.2 | 1.4 / 5.9 |
| Reads from the bucket a second | 2 / .88 | 1.8 / .12 | 1.2 / 3.9 | 2 / .12 |

The least is *estimated* at 0.5 ms: four round trips (the position, the log, the difference, the answer) and a few pages. On a calm host the wait is two to three steps, each of about 1,000 pages.

## Each role

In cores, for run 1 · run 6. No role finishes before the others, since the load is open, so there is no tail of machines to give.

| Threads | Running | Of that, in the kernel | Waiting for a core | Asleep on disk or a kernel lock | GB of the role |
|---|--:|--:|--:|--:|--:|
| Backends | 11 · 10 | 2.1 · 1.8 | 1.2 · .87 | 0 | 8 |
| The gateway | 5.3 · 5.2 | 3.2 · 3.1 | **11 · 10** | 0 | .07 |
| The leader's commit threads | .27 · .3 | .15 · .17 | .11 · .11 | 0 | |
| The rest of both primaries | .42 · .42 | .13 · .12 | .31 · .26 | .08 · .07 | |
| Safekeepers' commit threads | .8 · .93 | .58 · .67 | .43 · .43 | **1.4 · 1.4** | .17 · .18 |
| Their other threads | .37 · .34 | .2 · .13 | .59 · .5 | .14 · .07 | |
| Pageservers | 3.1 · 3 | .6 · .49 | **5.5 · 3.3** | .04 · .04 | 4 · 3.6 |
| Their chores | 1 · 1 | .31 · .21 | 1.3 · .72 | .03 · .04 | |
| Queries | 1 · .93 | .07 · .07 | **3.5 · 1.9** | .04 · 0 | 3.1 · 2.9 |
| The rest of the query node | .11 · .12 | .03 · .03 | .32 · .2 | .02 · 0 | |
| The store | .1 · .08 | .08 · .05 | .21 · .12 | .02 · .03 | .2 · .21 |
| The load | 2.5 · 2.3 | 1.6 · 1.5 | .52 · .4 | 0 | .15 |

| Share of the cores, run 6 | Computing | In system calls | Delivering packets | Idle, awaiting disk | Idle | Stolen |
|---|--:|--:|--:|--:|--:|--:|
| Transactions, 17 | 10 | 3.1 | 1.7 | 0 | 2 | .04 |
| Commits, 3 | .41 | .78 | .3 | .78 | .5 | .07 |
| Background, 8 | 5.1 | 1.2 | .13 | .09 | 1.3 | .03 |
| Load, 4 | .91 | .86 | .69 | .02 | 1.5 | .04 |

Loopback carried 309,000 packets and 270 MB a second. The disk was busy 85% of the time, with 4,200 · 5,300 flushes and 208 · 228 MB a second, **for 15 MB of log**.

## Why the slowest were slowest

- **Writes: the cores ran out.** Seventeen cores give each transaction 0.354 ms. It takes 0.32 in a typical second, and 0.36 to 0.39 in the slowest, so a queue grows, and clears slowly.
- **Mostly the host tipped them**: 463 of the 531 seconds over 25 ms had 0.3 cores stolen or more. The quorum's time doubles in the slowest seconds too. Yet a calm second's p99 is already 16 to 19.
- **Not always.** Second 2, when all is cold, was among the four worst in runs 3 and 5, and second 3 in run 1. Seconds 17 and 120 of run 4, 34 and 66 of run 5, and 86 of run 6 had a p99 of 117 to 188 with at most 0.4 stolen, while a backend took 0.24 to 0.29. The cause is not traced.
- **Freshness: the background's cores ran out**, with or without steal. Differences took three to five times as long, while 7 to 14 of the pageservers' threads waited for a core. No cut ended in those seconds, and only one of the 16 worst read much from the bucket.
- In the worst of those seconds, a step counted as 1 to 21 ms while differences took 180 to 390. *Guess:* the table was then taken for a large change, and followed apart.

## Wrong guesses, and what is missing

We expected steal only in the first two minutes, while the page cache fills. It fell after them in four runs, but came back in runs 2 and 3, so that is at most one cause.
Sending is not split from other kernel time within a role. The stages need timestamps in the gateway before they can be given for single requests.

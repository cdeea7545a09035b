# The peak after batches

**A write costs 9% less CPU, and the queries' p95 is about a quarter of what it was. The writers' p99 still misses its 25 ms in every run, at 35 to 56.** It is the only limit missed, and its worst seconds now mostly come with cores to spare.

`make time-peak ARGS="--time 150s"`, otherwise as in [journal 288](288-where-the-time-goes.md): 40,000 writes a second, 20 million bookings, the store at 2 to 5 s, PostgreSQL 15, no link-time optimisation, and one machine of 32 cores (AMD EPYC) that ran nothing else.
**The runs are 150 s, not the job's ten minutes**, and the data is not 12 TB. Times are in ms.

A is `e56d42f9`. B is `174f37e7`, with [batches](300-batches-to-one-warm-backend.md), [totals](305-totals-belong-to-a-position.md), the pageserver's changes ([310](310-ingest-and-steps-wait-for-no-chore.md), [311](311-small-commits-stay-in-the-step.md)) and the rest of that work, measured only together.
**B's gateway still [answered `BEGIN` itself](301-the-gateway-answers-a-begin.md), which was undone afterwards** for a wrong answer that this job does not look for. Some of the writers' gain may have gone with it. No later commit was timed.

## Every run

In the order in which they ran. **None kept every limit.**

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| Writes a second | 39,987 | 40,022 | 39,991 | 40,021 | 39,990 | 40,007 | |
| Writes, p50 | 5.9 | 4.5 | 4.7 | 4.2 | 5.0 | 4.5 | |
| Writes, p99 | **58** | **35** | **59** | **44** | **85** | **56** | 25 |
| The slowest write | 311 | 291 | 294 | 295 | 351 | 313 | |
| Freshness, p50 | 73 | 37 | 50 | 36 | 55 | 37 | 100 |
| Freshness, p99 | 695 | 84 | 237 | 90 | 921 | 147 | 1,000 |
| Short queries, worst p95 | 624 | 104 | 281 | 96 | 502 | 112 | 1,000 |
| Scans, worst p95 | 690 | 115 | 333 | 153 | 565 | 222 | 10,000 |
| Errors; wrong answers | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0 |
| The gateway's and primaries' CPU a write, µs | 404 | 366 | 393 | 359 | 410 | 369 | |
| Cores stolen, by minute | .46 .56 .67 | .12 .04 .04 | .36 .04 .01 | .03 .01 .01 | .13 .1 .03 | .31 .02 .01 | |
| Seconds with a p99 over 25, by minute | 23 30 17 | 6 3 1 | 16 3 0 | 5 2 1 | 8 9 3 | 10 3 2 | |
| Those with 0.3 cores stolen or more | 67 | 2 | 15 | 0 | 5 | 8 | |
| GB on disk | 39.5 | 37.9 | 33.9 | 38.1 | 39.5 | 38.1 | |
| Loading; the last checks, s | 81; 28 | 65; 18 | 79; 21 | 68; 19 | 72; 26 | 69; 18 | |

## What counts as a gain

Only a difference of the medians that is larger than the width of A's range.

| | A's median | B's | Difference | A's range | A gain? |
|---|--:|--:|--:|--:|---|
| CPU a write, µs | 404 | 366 | 38 | 17 | **Yes** |
| Short queries, p95 | 502 | 104 | 398 | 343 | **Yes** |
| Scans, p95 | 565 | 153 | 412 | 357 | **Yes** |
| Freshness, p99 | 695 | 90 | 605 | 684 | Not shown |
| Freshness, p50 | 55 | 37 | 18 | 23 | Not shown |
| Writes, p99 | 59 | 44 | 15 | 27 | Not shown |
| Writes, p50 | 5.0 | 4.5 | 0.5 | 1.2 | Not shown |
| GB on disk | 39.5 | 38.1 | 1.4 | 5.6 | No |

In all rows but the last, B's worst run beat A's best. But **the host stole more from A**, above all in run 1. Runs 3 and 6 lost about the same, and their writers' p99 was 59 and 56.
A itself did better than in the 270 s of journal 288, where freshness's p99 was 652 to 1,922. So these runs do not show that any limit holds for ten minutes.

## A write

Each pair is the typical seconds / the slowest 3%, which are only four seconds. The stages are means over all 48,000 transactions a second, and no single request was traced. The least is counted as in journal 288.

| Run | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | The least |
|---|--:|--:|--:|--:|--:|--:|--:|
| Those seconds' p50 | 5.7 / 24 | 4.5 / 13 | 4.6 / 37 | 4.2 / 34 | 4.9 / 55 | 4.4 / 27 | **0.5** |
| Their p99 | 25 / 91 | 19 / 66 | 19 / 96 | 17 / 141 | 20 / 116 | 19 / 113 | |
| The load's own lateness, p50 | .79 / .58 | .77 / .68 | .76 / .32 | .76 / .55 | .76 / .28 | .77 / .34 | 0 |
| Queue in the gateway † | .8 / 19 | .1 / 1.4 | .39 / 15 | .09 / 3.7 | .63 / 21 | .09 / 8.7 | 0 |
| The gateway runs | .11 / .11 | .1 / .1 | .1 / .12 | .1 / .1 | .11 / .12 | .1 / .11 | 0.03 |
| The backend runs | .22 / .22 | .19 / .2 | .21 / .25 | .19 / .2 | .22 / .26 | .19 / .23 | 0.11 |
| It waits for a core | .02 / .03 | .02 / .04 | .02 / .04 | .02 / .05 | .02 / .04 | .02 / .05 | 0 |
| **Replies held for the quorum** | **4.3** / 6.8 | **3.4** / 5.9 | **3.4** / 7.8 | **3.1** / 9.2 | **3.6** / 6.7 | **3.4** / 6.9 | 0.25 |
| Within that, one group of commits | 2.1 / 3 | 1.7 / 3 | 1.7 / 4.3 | 1.5 / 3.7 | 1.8 / 3.4 | 1.7 / 3.4 | 0.25 |
| Within that, a safekeeper's sync | .52 / .66 | .41 / .61 | .41 / .96 | .38 / .65 | .43 / .66 | .41 / .68 | 0.15 |
| Batched requests for each transaction | | .51 / .61 | | .48 / .63 | | .5 / .69 | |
| Requests in a batch | | 2.7 / 3.5 | | 2.6 / 4 | | 2.7 / 4.6 | |
| Idle, of the transactions' 17 cores | 1.9 / 1.2 | 3.5 / **3.1** | 2.5 / .86 | 3.8 / **3.5** | 1.8 / 1 | 3.5 / 2 | |
| Cores stolen | .46 / .67 | .05 / .09 | .05 / .96 | .02 / .02 | .09 / .22 | .03 / 1.3 | |

† **B's figure is too low, and cannot be compared with A's.** The gauge misses the first 10 ms that a request waits in another's batch.

## The wait for freshness

Runs 1 and 6 kept the roles' figures instead. Seconds are ranked by their slowest probe. The least is *estimated* at 0.5 ms.

| Run | 2, B | 3, A | 4, B | 5, A |
|---|--:|--:|--:|--:|
| The queries' mean wait | 39 / 51 | 55 / 161 | 37 / 57 | 61 / 798 |
| A step of the query node | 14 / 17 | 22 / 65 | 13 / 19 | 24 / 22 |
| Steps a second | 34 / 30 | 28 / 12 | 35 / 28 | 27 / 6.5 |
| A pageserver's difference | 17 / 29 | 24 / 123 | 15 / 24 | 29 / 170 |
| MB of log yet to be applied | .06 / .08 | .06 / .21 | .04 / .1 | .06 / 5.7 |
| Idle, of the background's 8 cores | 2.4 / 1.7 | 1.8 / .39 | 2.6 / .95 | 1.6 / .03 |
| Pageservers' threads that wait for a core | 1.6 / 2.3 | 2.4 / 6.7 | 1.4 / 2.8 | 2.5 / 14 |
| Queries' threads that do | .47 / .62 | 1 / 2.7 | .39 / .52 | 1.3 / 8.4 |

## Each role

In cores, for run 1 (A) · run 6 (B). Run 1 had the most steal.

| Threads | Running | Of that, in the kernel | Waiting for a core |
|---|--:|--:|--:|
| Backends | 10 · 9.3 | 2.1 · 1.6 | .93 · 1.2 |
| The gateway | 5.1 · 4.8 | 3.1 · 2.9 | **10 · 8.7** |
| The leader's commit threads | .28 · .3 | .16 · .17 | .11 · .12 |
| Safekeepers' commit threads | .85 · .95 | .62 · .7 | .4 · .4 |
| Pageservers | 3 · 2.8 | .63 · .42 | 3.4 · 1.7 |
| Their chores | .79 · .66 | .26 · .14 | .6 · .22 |
| Queries | .84 · .47 | .07 · .05 | 1.9 · .44 |
| The load | 2.3 · 2.3 | 1.3 · 1.3 | .41 · .27 |

The disk was busy 84 · 86% of the time, with 4,600 · 5,700 flushes and 210 · 224 MB a second, for about 16 MB of log.

## What limits it now

- **The writers' p99: a stall about every 35 s, whose cause is not traced.** The worst seconds were 21, 56, 93 and 128 of run 2; 23, 60, 94 and 128 of run 4; and 28, 96 and 134 of run 6.
  They had a p99 of 39 to 225 with at most 0.2 cores stolen and 2.3 to 3.7 idle, while a group of commits took 2.3 to 5 ms. A has the beat too: seconds 35, 71 and 105 of run 5.
  That is about 560 MB of log. *Guess:* something periodic holds up the commits or the backends for a few tenths of a second, since every run's slowest write took about 300 ms. Trace those seconds first.
- **Steal still tips it**, but only 10 of B's 33 seconds over 25 ms had 0.3 cores stolen, against 87 of A's 109. Second 5 of run 6 lost 2.4 cores, and had a p99 of 142.
- **A calm second's p99 is still 17 to 19**, which leaves little room.
- **The typical write is still nine times the least**, and three quarters of it is the wait for the quorum, which did not change. Its CPU is 2.7 times the 135 µs of a bare relay and a warm backend. Batches hold under three requests, of the eight allowed.
- **Freshness is two to three steps** of 13 or 14 ms. In runs 2 and 4 the background's cores no longer ran out.

## Wrong guesses

Journal 288 put the writers' p99 down to a queue for full cores. With about 1.5 more cores idle, the slowest seconds are as slow as before: 66 to 141, against 91 to 116. The seconds that it left untraced are now most of the miss.

## One run after `BEGIN` was undone

`tidemark bench --bookings 2000000 --time 120s`, with link-time optimisation, on the development machine while it ran nothing else, and its host stole 0.39 cores.
It kept 40,020 a second with no error or wrong answer. The writes' p50 was 2.9 ms, their p95 18 and **their p99 194**. Freshness's p99 was 128. The transactions' roles took 13.0 cores. It is one run on another host, so it does not show what undoing `BEGIN` cost.

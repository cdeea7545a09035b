# The peak after one sync and a Unix socket

**Against `e56d42f9`, a write costs 10% less CPU, its median is half a millisecond shorter, and loading takes about half the time. The writers' p99 still misses its 25 ms in every run, at 30 to 102, and no gain in it is shown.** It is the only limit that the new build missed.

`make time-peak ARGS="--time 200s"`, not traced, otherwise as in [journal 289](289-the-peak-after-batches.md): 40,000 writes a second, 20 million bookings, the store at 2 to 5 s, PostgreSQL 15, no link-time optimisation, and one machine of 32 cores (AMD EPYC) that ran nothing else.
**The runs are 200 s, not the job's ten minutes**, and the data is not 12 TB. Times are in ms.

A is `e56d42f9`. B is `174298bc`, which adds to journal 289's build [one sync](335-one-sync-with-a-seal.md), [fewer bytes](337-bytes-written-and-kept.md), [a cheaper write](340-a-write-has-no-large-item-left.md), [a Unix socket](341-a-backend-changes-to-a-unix-socket.md) and [a new loader](350-a-loader-that-commits-and-freezes.md), and no longer answers `BEGIN` in the gateway. All are measured only together.
B's script drove both, but each build ran its own `bench`, so each loaded the tables in its own way. No later commit was timed.

## Every run

In the order in which they ran. **None kept every limit.**

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| Writes a second | 40,000 | 39,951 | 39,989 | 40,010 | 39,990 | 40,000 | |
| Writes, p50 | 4.5 | 3.6 | 4.6 | 4.2 | 4.3 | 4.0 | |
| Writes, p99 | **829** | **67** | **41** | **102** | **80** | **30** | 25 |
| The slowest write | 1,154 | 422 | 234 | 457 | 372 | 393 | |
| Freshness, p50 | 63 | 38 | 50 | 44 | 49 | 42 | 100 |
| Freshness, p99 | **1,404** | 138 | 624 | 183 | 283 | 147 | 1,000 |
| Short queries, worst p95 | **1,272** | 151 | 325 | 170 | 292 | 149 | 1,000 |
| Scans, worst p95 | 4,620 | 669 | 645 | 192 | 367 | 294 | 10,000 |
| Errors; wrong answers | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0 |
| The gateway's and primaries' CPU a write, µs | 386 | 336 | 387 | 353 | 379 | 349 | |
| Cores stolen, by minute † | .52 .01 .01 .01 | .02 .01 .01 .01 | .14 .02 .02 .03 | .85 .36 .3 .12 | .05 .01 .01 .01 | .66 .1 .07 .02 | |
| The median second's p99, by minute | 19 17 17 18 | 16 15 14 15 | 19 17 18 18 | 20 17 16 17 | 17 17 17 17 | 20 16 16 15 | |
| Seconds with a p99 over 25, by minute | 17 3 1 0 | 9 3 2 0 | 7 1 2 0 | 19 4 5 0 | 5 5 0 1 | 16 2 1 0 | |
| Those with 0.3 cores stolen or more | 16 | 1 | 4 | 26 | 1 | 16 | |
| GB on disk | 42.9 | 33.5 | 46.0 | 33.8 | 39.4 | 33.9 | |
| Loading; the last checks, s | 85; 23 | 41; 16 | 77; 24 | 37; 15 | 76; 20 | 41; 23 | |

† The fourth is only the last 18 s or so. This time **the host stole more from B**.

## What counts as a gain

Only a difference of the medians that is larger than the width of A's range.

| | A's median | B's | Difference | A's range | A gain? |
|---|--:|--:|--:|--:|---|
| CPU a write, µs | 386 | 349 | 37 | 8 | **Yes** |
| Writes, p50 | 4.5 | 4.0 | 0.5 | 0.3 | **Yes** |
| Replies held for the quorum, in typical seconds | 3.4 | 2.6 | 0.8 | 0.2 | **Yes** |
| Loading, s | 77 | 41 | 36 | 9 | **Yes** |
| GB on disk | 42.9 | 33.8 | 9.1 | 6.6 | **Yes** |
| Writes, p99 | 80 | 67 | 13 | 788 | Not shown |
| Freshness, p50 | 50 | 42 | 8 | 14 | Not shown |
| Freshness, p99 | 624 | 147 | 477 | 1,121 | Not shown |
| Short queries, p95 | 325 | 151 | 174 | 980 | Not shown |
| Scans, p95 | 645 | 294 | 351 | 4,253 | Not shown |

Run 1's bad start makes the last five ranges wide. For freshness and the short queries, B's worst run still beat A's best. For the writers' p99 and the scans, the runs overlap.

**Journal 289's build already cost 9% less CPU than A**, with its answer to `BEGIN`. It was not run in turn with B, so these runs show no further saving. Its p99 of 35 to 56, over 150 s, was lower than two of B's three.

## A write

Each pair is the typical seconds / the slowest 3%, which are six seconds. The stages are means, as in journal 289, which also has the roofline and says why B's queue reads too low.

| Run | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | The least |
|---|--:|--:|--:|--:|--:|--:|--:|
| Those seconds' p50 | 4.4 / 789 | 3.6 / 36 | 4.5 / 23 | 4 / 60 | 4.3 / 44 | 3.9 / 11 | **0.5** |
| Their p99 | 17 / 893 | 15 / 112 | 18 / 76 | 17 / 172 | 17 / 125 | 17 / 68 | |
| Queue in the gateway | .34 / 28 | .07 / 4.5 | .4 / 11 | .09 / 10 | .33 / 13 | .08 / 1.9 | 0 |
| The gateway runs | .1 / .13 | .09 / .1 | .1 / .11 | .09 / .11 | .1 / .1 | .1 / .09 | 0.03 |
| The backend runs | .2 / .26 | .16 / .19 | .2 / .23 | .17 / .22 | .2 / .21 | .17 / .19 | 0.11 |
| **Replies held for the quorum** | **3.4** / 9.1 | **2.5** / 7.1 | **3.4** / 7 | **2.6** / 10 | **3.2** / 6.2 | **2.6** / 6.6 | 0.25 |
| Within that, one group of commits | 1.6 / 4.5 | 1.1 / 3.7 | 1.7 / 3.2 | 1.2 / 5.7 | 1.6 / 3.6 | 1.2 / 2.9 | 0.25 |
| Within that, a safekeeper's sync | .4 / 1.1 | .41 / .65 | .4 / .67 | .47 / 1.2 | .38 / .67 | .46 / .78 | 0.15 |
| Requests in a batch | | 3 / 4.5 | | 3.1 / 5.5 | | 3.1 / 4 | |
| Idle, of the transactions' 17 cores | 3 / .87 | 5.1 / 3.9 | 2.7 / 1.6 | 4.5 / 2.9 | 3 / 1.8 | 4.6 / 3.4 | |
| Cores stolen | .02 / 2.2 | .01 / .04 | .04 / .23 | .19 / 1.7 | .02 / .12 | .1 / .72 | |
| MB a second to disk | 235 / 169 | 265 / 186 | 247 / 181 | 246 / 224 | 241 / 198 | 245 / 215 | |

## Each role

In cores, for run 1 (A) · run 6 (B).

| Threads | Running | Of that, in the kernel | Waiting for a core |
|---|--:|--:|--:|
| Backends | 9.8 · 8.3 | 1.9 · 1.1 | .95 · 1.1 |
| The gateway | 4.9 · 4.6 | 3 · 2.8 | 9.8 · 7.9 |
| The leader's commit threads | .31 · **.64** | .18 · .43 | .12 · .21 |
| Safekeepers' commit threads | .95 · .95 | .7 · .6 | .42 · .46 |
| Pageservers | 3 · 2.7 | .67 · .48 | 3.4 · 2.5 |
| Their chores | .91 · **1.2** | .33 · .26 | .56 · .72 |
| Queries | .82 · .58 | .08 · .07 | 2.1 · .93 |
| The load | 2.4 · 2.4 | 1.6 · 1.6 | .44 · .35 |

The disk was busy 85 · 84% of the time, with 5,750 · 4,690 flushes and 227 · 248 MB a second. Loopback carried 310,000 · 179,000 packets a second. The commits' three cores had .47 · .21 idle, besides .75 · .69 that waited for the disk.

## What limits it now

- **The first minute.** It had 44 of B's 61 seconds over 25 ms, and 29 of A's 42.
- **Steal**, in runs 4 and 6: 42 of their 47 slow seconds lost 0.3 cores or more. Their worst seconds lost 3 and 2.
- **But a calm host is not enough.** Run 2 had almost no steal, and a p99 of 67. Its worst second was the seventh, at 205, with 2.8 cores idle and 5.6 ms for a group of commits. The cause is not traced.
- **[The stall every 35 s](330-the-stall-every-35-seconds.md) seems to remain.** Run 2's next worst seconds were 76 and 112, at 83 and 68, with slow syncs. Run 6 had 30, 64 and 131. The disk is as busy as before.
- **The typical write is still eight times the least**, and two thirds of it is the wait for the quorum.

## Wrong guesses

[Journal 331](331-ten-minutes-after-one-sync.md) guessed that steal comes from memory that is touched for the first time. Steal was again highest in each run's first minute. But runs 4 and 6 came after others had used the memory, and lost the most, so that is not the whole cause, unless the host takes freed pages back.

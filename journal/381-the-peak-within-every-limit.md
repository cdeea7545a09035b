# The peak within every limit

**At 40,000 writes a second, one run of ten minutes and three of 200 s kept every limit.** They are all the runs of the whole job with [early replies](388-a-reply-waits-for-what-it-saw.md). Three of ten minutes have not been run. **60,000 is missed**, and so are the goals of 220 µs a write and 30 GB.

The conditions are those of [journal 332](332-the-peak-after-one-sync-and-a-unix-socket.md), **but both builds had link-time optimisation**, as a release has. Earlier figures were without. Times are in ms.

A is `e56d42f9`. B is `f35157f3`, with early replies and [the rush](380-a-rush-divides-the-cores-at-once.md). Each ran its own `bench`. No later commit was timed.
The ten minutes were on another machine of the kind, with `6db27a22`, the rush, and [switches](382-switches.patch) that were all off.

## Every run

| | 1, A | 2, B | 3, A | 4, B | 5, A | 6, B | Ten minutes | Limit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Writes a second | 40,000 | 39,991 | 40,000 | 40,010 | 40,011 | 40,003 | 40,007 | |
| Writes, p50 | 4.2 | 3.4 | 4.5 | 3.5 | 5.4 | 3.5 | 3.6 | |
| Writes, p99 | 21 | 11 | **96** | 17 | **94** | 15 | 18 | 25 |
| Over 25 ms, % | 0.80 | 0.15 | **3.75** | 0.62 | **9.70** | 0.45 | 0.39 | 1 |
| Of that, in the first ten seconds | 0.65 | 0.12 | 0.85 | 0.18 | 0.46 | 0.11 | 0.17 | |
| A typical second's p99 | 16 | 10 | 18 | 10 | 22 | 10 | 10 | |
| Freshness, p50 | 54 | 36 | 50 | 38 | 66 | 37 | 40 | 100 |
| Freshness, p99 | 424 | 101 | 900 | 179 | 979 | 142 | 202 | 1,000 |
| Short queries, worst p95 | 387 | 105 | 633 | 135 | 703 | 127 | 161 | 1,000 |
| Scans, worst p95 | 547 | 152 | 760 | 318 | 784 | 282 | 168 | 10,000 |
| Errors and wrong answers | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| CPU a write, µs | 376 | 341 | 387 | 344 | 408 | 342 | 342 | |
| Replies held, for each transaction | 3.1 | 1.7 | 3.3 | 1.8 | 3.7 | 1.8 | 1.8 | |
| Cores stolen, in the worst minute | .01 | .05 | .1 | .03 | .83 | .03 | 2 | |
| GB on disk | 44 | 35 | 44 | 34 | 44 | 35 | 50 | |

B's worst run beat A's best in every measure of time. **But A's first run kept every limit too, and the host stole more from its last.** The gain in the p99 is smaller than A's range. Those in the typical second's p99, in CPU and in the time held are larger.

In cores and GB, run 4 took: the primaries 9 and 6.7, the gateway 4.8 and 0.07, the pageservers 3.5 and 3.6, the safekeepers 1.4 and 0.17, the query node 0.7 and 3.1, the store 0.13 and 0.27, and the load 2.3 and 0.14.

## What gave the slack

**Early replies, mostly.** With the rush and without them, on a host that stole 0.4 cores, replies were held for 2.7 ms and a typical second's p99 was 19 to 20. With them it is 1.7 and 10, on calmer hosts. They were not switched within one run.
They cost the gateway about 10 µs a write, and save the backends nearly as much.

The ten minutes lost two cores to the host throughout their second minute, and up to 4.3 in a second. That minute's median second had a p99 of 23, and no queue stayed. No second was over 25 after the third minute.

## The runs before, which missed

| Build | Seconds, and millions of bookings | Writes, p99 | Freshness, p50 | Cores stolen |
|---|---|--:|--:|--:|
| `9a38e50d`, no link-time optimisation | 150, 20 | Just over **25** | 84 | 0.13 |
| The same, traced | 30, 20 | **162** | 82 | 0.29 |
| With the rush, and link-time optimisation | 90, 20 | Not kept. Its first eight seconds had **600 to 1,357**, and freshness missed its p99 | | Up to 3 |
| The same, while switches took turns | 82, 8 | **26** | 35 | 0.45 |

## Above 40,000

| Rate, and build | Seconds, and millions of bookings | Made | Writes, p50 and p99 | Freshness, p50 | µs a write | Cores stolen |
|---|---|--:|--:|--:|--:|--:|
| 60,000: `9a38e50d`, no link-time optimisation | 70, 20 | 58,313, and 457 errors, such as a refused `latest` | 1,692, **2,179** | **2,193** | 345 | 0.55 |
| 50,000: with the rush, profiled without huge pages | 22, 8 | 49,716 | 11, **419** | 45 | 327 | 0.45 |
| 52,000: the same, while switches took turns | 43, 8 | 51,928 | 24, **839** | 90 | 345 | 1.3 |
| 60,000: the same, with a spacing of 250 µs | 25, 8 | 59,531 | 153, **527** | 95 | 308 | 0.67 |
| **60,000: the build of the ten minutes** | 45, 20 | 60,032 | 9.4, **335** | **120** | 296 | 0.05 |

In the last, the median second's p99 was 22. But 0.7 of the transactions' 17 cores were idle, and 0.45 of the background's 8, so the cold start took eight seconds to clear. Under three of the 32 were idle in all.

## What is left

- A typical write takes 3.4 ms, against [the least](288-where-the-time-goes.md) of 0.5, and 0.7 of it is the load's own timer.
- [The beat](330-the-stall-every-35-seconds.md) remains: run 2's worst seconds were 33, 67, 102 and 135, with a p99 of 20 to 29.
- The cold start of journal 380, and [the leads that gave nothing](382-leads-at-the-peak-that-gave-nothing.md).
- `--real-schema`, PostgreSQL 18 and faults were not run at the peak.

## Two more runs of ten minutes

`7c714e8e`, with thin link-time optimisation, one after the other on a fresh machine. Neither had an error or a wrong answer. Times are in ms.

| | First | Second |
|---|--:|--:|
| Writes, p50 and p99 | 3.3, **425** | 3.2, 11 |
| Freshness, p50 and p99 | 38, 863 | 36, 106 |
| Seconds with a p99 over 25: in the first minute; later | 46; 3 | 10; 2 |
| The median second's p99 after the first minute | 9.1 to 10 | 8.9 to 9.6 |
| Cores stolen: in the first minute; later, at most | 0.9; 0.01 | 0.02; 0.01 |
| CPU of a write, µs; GB on disk | 336; 51 | 329; 51 |

**The first missed the writers' limit, in its first minute alone.** As once before, it was the first run on a fresh machine, and the host stole. *Guess:* that is memory which is touched for the first time.

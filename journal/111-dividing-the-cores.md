# The cores are divided, but only while transactions keep them busy

## The problem

At 30,000 writes a second a third of the machine was idle, and the gateway's workers waited 350 µs a write to run for 100. A transaction's thread
that wakes on a core where a scan runs waits for the scheduler's next tick, and a stepwise booking gives that some twenty chances.
[Journal 83](83-a-core-for-each-worker.md) tried weights, `SCHED_IDLE` and short slices. A prototype that bound every thread by a script kept the limit at 40,000.
A product has no such script, and must not take three quarters of the cores from analysts on a machine that has no transactions.

## Options

| | Against |
|---|---|
| Fixed shares from the start | A scan would have 8 cores of 32 on an idle machine. Every cluster of a test run would choose the same ones |
| Cgroups, or real-time priorities | They need privileges |
| The gateway binds the other nodes' threads | They may be another user's, and nobody frees them if it dies |
| Each node asks the gateway's status | An HTTP request four times a second from every node, and nothing keeps two clusters apart |
| **The gateway holds a name among the machine's abstract sockets** | Any local user can hold such a name, which costs speed only. Containers with separate networks and the same cores do not see each other |

The name ends with the process, only one cluster can have it, and looking for it is one `connect`. Each node works out the same shares from its
configuration and its allowed cores, and binds its own threads. Of 32 cores, with everything on the machine: 4 are left to the applications (only if the gateway listens on loopback alone),
11 go to pageservers, query nodes and the store (only if one is there), 14 to transactions and 3 to the commit path.
The claim is made at 1,000 requests a second for each transaction core, about 8,000 of Kestrel's writes, and ends after 3 s at under half of that.
Under a quota, or with fewer than 16 cores, there is none.

The workers on the background's cores still exist. They count as having 32 more in their queues, so [sessions move](112-one-running-backend-and-sessions-that-move.md) there only at saturation.

## What it gains

Windows of 6 to 8 s that took turns within one run, by switches that were not kept. The first 2 s of each are left out. 20 to 25 million bookings, the machine otherwise idle, only
the safekeepers on the disk and the rest in memory, a build without LTO. The p99 is the median second's, in ms. The shares were then 8 for the background and 17 for transactions.

| | p99 at 40,000, with analysts | Closed loop, thousands a second |
|---|--:|--:|
| All of it | 18.9 · 9.5 · 10.4 · 14.6 · 12.2, and 219 under a steal of 5 cores | 82.9 · 81.1 · 77.9 |
| Not divided, and the rest as it is | 312 | 65.7 |
| Not divided, and several backends at a time | | 65.2 · 70.4 |
| Divided, and never on the background's cores | | 66.6 |
| `7f11d97`, in a cluster of its own | It made 35,700 | 51.7 |

At 40,000 the divided machine was also less busy: 18 to 21 cores against 25.

## The first whole run

These are **single runs, which did not alternate**. Only the safekeepers were on the disk, and the other nodes' files were in memory, which is easier than the job.
The build had no link-time optimisation, and had switches for the experiments above, set as `705e931` has them.

`tidemark bench --rate 40000 --time 201`, with 2,000 connections, 300 analysts, 20 million bookings just loaded, the store at 2 to 5 s, and a steal of 0.4 cores:

| | Measured | Limit |
|---|--:|--:|
| Writes a second | 40,017 | |
| Writes, p50 and p99, ms | 3.4, **938** | 25 |
| Seconds whose own p99 was over 25 ms | **60 of 201** | |
| The worst p95 of the first three queries, ms | 571 | 1,000 |
| The worst p95 of the scans, ms | 1,934 | 10,000 |
| Freshness, p50 and p99, ms | 23, 598 | 100, 1,000 |
| Errors and wrong answers | 0 | 0 |
| The load's own lateness, p99, ms | 5.3 | |

The 938 ms is from the first ten seconds, when a test suite was still ending on the machine and the steal was 2 to 3 cores. The limit is missed without them too: later seconds reached 336 ms.
In half of the bad seconds the load itself was 8 ms late or more. The stalls' cause is not known.

| In that run | Primary | Gateway | Pageservers | Query node | Safekeepers | Store | The load |
|---|--:|--:|--:|--:|--:|--:|--:|
| Cores | 7.7 | 3.7 | 2.9 | 2.5 | 1.3 | 0.1 | 2.1 |
| Memory, MB | 2,062 | 62 | 3,281 | 3,698 | 117 | 163 | 185 |

Against `7f11d97`, driven by the same load generator, in stretches of 6 to 12 s on tables that had been read into the primary. These were stopped before the final checks.

| | `7f11d97` | Divided |
|---|--:|--:|
| p99 of the median second, and of the worst, in ms: 15,000 a second | 14, 21 | |
| 20,000 | 18, 46 | |
| 30,000 | 33, 290 | |
| 40,000 | It made 35,700 | 13, 30 · 14, 47 · **178, 256** · 18, 192 |
| Closed loop without analysts, writes a second | 51,700 | 82,900 · 81,100 · 77,900 |

"Divided" had about 30 million bookings at 40,000, against 20, and its closed loop had 8 cores for the background where there are now 11.

## On the disk, in turns

The [alternating runs](runs-of-the-benchmarks.md#kestrels-job), with everything on a disk, came out clearly worse than that run, even the one without steal.
The rate is higher than `7f11d97`'s in all three. But the writers' p99 is over the limit in most seconds, and freshness and the short queries, which had kept their limits, miss them.
They differ from that run in the disk, the machine, the build and the length, and begin right after the loading. Which of these matters was not traced.

The short queries were slower than in two of the old build's three runs, although the query node used under half the cores. *Guess:* they wait for freshness, since the p95 of that wait
is close to theirs in each run (953, 1,863 and 1,547 ms), and ingest now shares the background's cores.
One run lost 3 cores to the host, and fell 4 s behind. Whether bound threads suffer more from steal than free ones was not measured.

## What it costs

Beside more than about 8,000 writes a second, analysts share 11 cores of 32 with the pageservers, however idle the transactions' cores are. Shares that follow the measured load would mend that.
The prototype's 8 were too few. With about 28 million bookings, just after a closed loop, they were full, the queries' p95 rose to 25 s, and the writers' p99 was over 25 ms in half
of the seconds. The transactions used 9 to 11 of their 17. With 11 and 14, and about 30 million, six windows had a p99 of 13 · 14 · 12 · 178 · 109 · 18 ms. In the two bad ones the background's cores were full again,
and the queries' p95 was 1.7 and 5.4 s. **Why a full background reaches the writers was not found.** The primary fetched about 100 pages a second from the pageservers then, for up to 9 ms each, which is the first suspect.
Only 32 cores were measured. The shares for other sizes are in proportion, and are guesses.

## Failed, and wrong guesses

- **A paced feed** (the log read every 4 ms, steps every 40 ms) showed no gain in three windows: a p99 of 16, 12 and 109 ms, and at most one background core less. It was left out.
- That the slow seconds which were left were the product's. Those that came every ten seconds were `bench`'s own row store, started for its checks on whichever core it liked. It now keeps to the background's, which has not removed them all.
- That steal is only other tenants'. The 5 cores above came just after 20 GB had been freed. *Guess:* the host takes free memory back, and makes the guest wait when it touches it again.

## For whoever goes on

The run of 201 s missed only the writers' p99, and those on the disk missed freshness and the short queries too. Look at these first:

1. Stalls of 100 to 300 ms, every 10 to 30 s. The load was late in half of the bad seconds, so part may be [its own](110-a-load-that-keeps-its-schedule.md), or the kernel's: memory was nearly all page cache, and it reclaimed and compacted directly.
2. A stall feeds itself. In one, sampled every 100 ms, the gateway opened 70 backends and its queue grew to 1,300, after the held replies had gone. In another, 250 visits in 100 ms were sent to the crowd's nine turns.
3. The first second of a load, before the cores are divided and the backends are on them, has a p99 of 70 ms or more.
4. The wait for freshness on a disk. The peer and `make bench-overload` are owed. No test starts a cluster and loads it until it divides: the binding and its end were checked by hand, in `/proc`.

Ten minutes at 40,000 have not been run. With `--pageserver-disk 8GiB`, set to save room, and the store at 2 to 5 s, layers that waited for the bucket filled a pageserver's disk, its ingest
stopped, and queries on the bookings failed with "it is still taking in a large change". That cluster had just taken 90 s of closed loop at twice the rate. Whether the publisher keeps up with 40,000 for good, now that it shares the background's cores, is the next question.

Threads of the commit path are found by their names, in `COMMIT_THREADS`. The primary's other processes, such as autovacuum, still run anywhere.
The commit path has the last cores because this machine's disk interrupts go to the last; nothing looks that up.

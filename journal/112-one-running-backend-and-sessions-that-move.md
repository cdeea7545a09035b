# One backend runs on each core, and sessions move to shorter queues

## The problem

With four turns for each core, several backends ran on one at once. They took it from each other while holding PostgreSQL's inner locks, and
pushed each other out of its caches: 206 µs a write for 16 on a core, against 68 for one. And a session was tied to the worker of its login, so when one core was slow
for a while its sessions waited 49 ms beside idle cores.

## Options for one at a time

| | Against |
|---|---|
| One turn for each core, as the prototype had | A statement of 5 ms, or one that waits for a disk, holds its core's queue for up to 20 ms. Long statements would get 17 cores of 32 |
| The worker yields its core, and takes the next request when it gets it back | It rests on the scheduler's choices between autogroups |
| **A line for the core behind the turns, used only while a worker has 1,000 requests a second on a divided machine** | It adds to admission, where the aim was to replace much of it |

So many requests can only be short ones, so the rule switches itself off for other work. A request is waited for 2 ms at most. A backend that is on its
worker's core says when it sleeps for a lock, a timer or a page, by an empty frame at position 1. An older gateway takes that for being parked, which costs speed only, and so the
pooling version, which must be equal on both sides, has stayed. A read from the cache's file is not announced. With a cache that is larger than memory that may cost speed, and it was not measured.

It replaces the workers' `SCHED_BATCH`, and the count of queued requests that chose it. Turns and crowds are as they were: they guard against hot rows and old
snapshots, and there was no time to show that something simpler does.

## Moving

A session looks at three other workers when it has three or more ahead of it. Its task is spawned again on the other thread, and its socket, with TLS or
without, joins that poller. Nothing is held at that moment: the last reply has left. The one hazard is a session whose role may no longer log in, which lives on the backends that its group has.
So it moves only to a group that has one, and the last session of a group stays.

## What each gains

By the method of [journal 111](111-dividing-the-cores.md). The windows are few and short, and only the large gaps count.

| Divided, and | p99 at 40,000, ms | Transactions' cores busy | Closed loop, thousands a second |
|---|--:|--:|--:|
| Both | 18.9 · 9.5 · 10.4 · 14.6 · 12.2 | 10.8 · 8.6 · 8.5 · 10.3 · 9.4 | 82.9 · 81.1 · 77.9 |
| Several at a time | 15.5 | 10.6 | 73.2 |
| Two at a time | | | 78.1 |
| No moving, except off the background's cores | 12.2 | 7.6 | |
| Neither | 52, under a steal of 3.9 | 13.7 | |
| Both, and `SCHED_BATCH` | | | 76.2 |

**At 40,000 neither shows a gain beyond the noise.** One at a time adds 6 to 11% to the closed loop. Moving is what empties and fills the workers on the background's cores,
and that is worth a fifth of the closed loop. Undivided, `SCHED_BATCH` made no difference any more: 69.0 · 65.9 with it, and 65.2 · 70.4 without.

## Wrong guess

That one at a time is good wherever a worker is busy. On an undivided machine it made 65,700 against 73,800 for the old scheduling, and a p99 of 312 ms at 40,000. When the
one backend waits behind a scan, all its queue does. So it now needs the division.

## Huge pages

Moving a used page to a huge one unmaps it from every backend, and a prototype's one stall of a second came while that went on. Buffers are first used in order, so they are now moved
a little ahead of their use, up to 256 MB, when nobody has them mapped. Making all of them at the start was rejected: it took 6 to 37 s, which a failover cannot spare.
A cache that fills faster than 200 MB a second overtakes this, and is moved behind as before. The gain was not measured alone.

## Not built

A Unix socket to the backends. The prototype's saved 10 µs of 500 a write, and it needs a second way through the primary's authentication.

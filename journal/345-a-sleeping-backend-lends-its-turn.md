# A backend that sleeps lends its turn, and the crowds' turns grow

## The problem

The gateway admits four transactions for each core. One that waited for a page kept its turn for 20 ms or more. With pageservers 5 ms away and 100 sessions missing,
a read of a cached row took 84 ms for 0.5. With a cache of a fourteenth of the data, the job made 19,635 of 40,000 writes a second.

Turns for crowds had a like fault. One contended transaction sends its session's next 16 through nine turns, whatever the cores. So if one in twenty is contended, over half of all go there.

## The options

| | Verdict |
|---|---|
| A sleeper keeps a quarter of its turn, as an open transaction does | Not built. Once four times the pool sleep, the others queue behind them as before |
| A larger pool | It served 3.4 times as many misses in an earlier trial. But transactions that only compute then share cores and come back cold ([journal 300](300-batches-to-one-warm-backend.md)) |
| **The whole turn is lent, into room for four sleepers a turn. Those that are likely to sleep queue for that room first** | Chosen. When the pageservers are the limit, the queue for turns stays empty |
| The backend also says when it wakes | Not built: a second message for every miss. It says once in a request that it sleeps |
| Every wait for a lock lends too | **Built first, and wrong.** `a_hot_row_does_not_grow_the_pool` failed: the room filled with waiters for one row. Now only a waiter that is alone at its lock lends |
| Waits for inner locks, and reads of the local disk, lend too | Not built. The first are the primary at its limit, and the second are shorter than the message |

A request is likely to sleep if both its shape and its session have lately slept. The shape alone would not do, since two pgbench runs give different statements the same name.

The crowds' set gains a quarter of a turn with each visit that meets no crowd, and loses seven quarters with each that does. At one hot row it stays at its least.

## What it gained

Ten cores that ran nothing else. Kestrel's writers ran flat out on 600 connections, with 10 million bookings and a cache of 128 MB: 1.25 misses a write. With everything cached they made 24,000 to 28,000 a second.
Runs are single, of 12 to 20 s, on one database that grew meanwhile.

| Writes a second | Before | Turns are lent | And the pageserver reads in place |
|---|--:|--:|--:|
| Pageservers on loopback | 11,125 | 11,224 · 10,604 · 11,176 | 13,321 · 12,862 |
| The pageservers' µs a write | 90 | 164 · 161 · 95 | 105 · 110 |
| 2 ms added to each request | 6,285 | 9,260 | Not run |
| A smaller database, with 2.1 misses a write | 7,293 | 9,246 | Not run |

**Lending alone gained nothing on loopback**, where the cores were the limit. With more requests in flight, the pageserver handed most of them to other threads, which cost half as much again.
Its bound for reading on the connection's own thread ([journal 317](317-a-miss-stays-on-one-thread-at-each-end.md)) is now 128 and not 16.

A miss costs about 0.25 ms of CPU in all processes together, by the difference to a cached run. Its profile is flat: no function has over 2% of the machine.
So the job keeps half its cached rate, and more needs fewer misses. **35,000 of 40,000 on 32 cores was not run**, and nor was the time of one miss on a cold disk.
A lead: with a cache no larger than shared buffers, most of its pages are copies of those.

pgbench on 256 connections, in single runs of 5 s, beside stock PostgreSQL 15 with no standby and its files in memory. Both changes are in "after", and every wait for a lock still lent.

| Transactions a second | Stock, 32 connections | Stock, 256 | Before | After |
|---|--:|--:|--:|--:|
| Hot parents, with savepoints (`bench/parents`) | 1,273 | 2,554 | 3,024 | 5,253 |
| A queue with `SKIP LOCKED` | 14,545 | 2,088 | 7,116 | 5,286 |
| Upserts on skewed keys | 84,754 | 22,448 | 45,939 | 46,728 |
| Two triggers, with an audit row and a total | 37,582 | 27,942 | 28,677 | 27,910 |
| pgbench's own, at scale 20 | 13,937 | 11,585 | 4,165 | 6,444 |
| A `SECURITY DEFINER` trigger | 52,236 | 34,843 | 13,090 | 13,910 |
| A tenant named by `set_config` | 29,677 | 17,857 | 4,860 | 4,468 |

The last was the worst gap: [journal 347](347-custom-settings-keep-plans.md). The queue's fall was not repeated or traced.

## Bystanders that look like a new crowd

They cannot be told from it until they have run ([B6](bugs/B6-a-crowd-holds-up-bystanders.md)). But a crowd asks in a burst, so two more turns go to the *newest* request of those whose session has met no crowd.
The longest wait in that bug's script is 0.7 s, where it was over 5 s. First come, first served with a deadline was considered: it serves a latecomer only if a turn comes free in the moments after the burst's deadline.

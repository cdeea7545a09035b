# The peak on a host that steals

## The problem

[Journal 171](171-the-backgrounds-bursts.md) missed three limits at 40,000 writes a second, and left two leads: the CPU for each write, and the burst at each cut. We looked for a small change in either, and found none. **No code was changed.**

## The run

One run of `5f178e56` under `scripts/trace-peak`, for 100 s with 10 million bookings, with `perf record -a` from the 50th second to the 95th. Nothing else ran, but **the host took 4.6 cores**.
So it shows an overloaded cluster, and not the calm one that was wanted. It made 28,261 writes a second and ended 29 s behind. In the two seconds in which the host took at most 0.5 and the disk kept up, it made 51,705 and 49,986.
No answer was wrong. There were 44 errors, just after the disk had stalled for two seconds. The ten that were kept are refusals of `latest`.

## The profile is flat

| Threads | Cores | Their largest functions |
|---|--:|---|
| Backends | 10.6 | `hash_search_with_hash_value` 4.6%, `_bt_compare` 2.4%. A quarter had no symbols |
| The gateway's workers | 5.9 | 22% in the kernel's unlocking, where waking a backend or a client is counted. None of ours has 2% |
| Each pageserver's runtime | 1.15 | `memmove` 14%, decompressing 4%, `Page::compact` 3%, commit status 3% |

Call graphs of the pageservers, at 4,300 writes a second on a busy machine, give the comparing of pages 11 and 20%, flushing 5 and 7%, and replaying a ledger from its snapshot 4 and 7%. `memmove` has many callers.
Halving any one of these would save under 1% of the machine.

## Freshness falls over, and stays down

| Seconds | Queries' p95, ms | In steps, s a second | In differences | Pageservers' threads that wait for a core | Ingest's lag, MB | Steal |
|---|--:|--:|--:|--:|--:|--:|
| 7 to 25 | 188 to 634 | 0.5 to 1.0 | 0.5 to 1.1 | 3 to 8 | Under 1 | 4.4 to 9.0 |
| 27 to 50 | 1,338 to 3,600 | Under 0.1 | 1.5 to 15 | 4 to 17 | Up to 19 | 0.3 to 6.5 |

The steps became empty, so their tables had been left behind. They had not come level 54 s later, though the host took less. Both replicas then used the same CPU.
Meanwhile transactions had **28% of the background's cores**, since the gateway opens its workers there after a second of long queues.

Four things may keep it down. All are by reading, and none was tried alone.

1. A table is left behind at 200 ms, but is only waited for once a leap takes under 50 (`QUICK_LEAP`).
2. Ingest has the priority of the differences' tasks, and there are more of those once each table leaps by itself. Every difference waits for ingest.
3. A pageserver keeps the last 64 ledgers that it made, and empty steps go on making them. A leap of a few seconds finds its start gone, and replays it from a snapshot.
4. A late opening is asked of the other replica too. [Journal 221](221-asking-the-other-replica.md) tried that, but not in this state.

## Wrong guess

That each waiting query makes its own difference from a leap's end. They share it, in `Positions::read_again`. Journal 171 made the same guess.

## For whoever goes on

First make this state at will: `bench --rate 0` with the analysts, and busy loops on the background's cores. Watch `tables_behind`, and then try the four, one at a time.
Whether the bad seconds on a calm host are short visits to the same state is not known.

# 15 gets larger caches of subtransactions and multixacts, and 18's follow the machine

## The problem

With foreign keys, and beside one open transaction with 100 savepoints, the main job's writers fell to 29% of their rate on 15, with most of the machine idle. Stock 15 kept 59%.

A transaction with over 64 subtransactions overflows every snapshot, so each row version that is newer than it is looked up in `pg_subtrans`. It also keeps hot rows from being pruned, and each update walks
all their versions. So the lookups for a write grow with the transactions since: 500 after some 120,000. That much is PostgreSQL's own. Its cache has 32 pages, or 65,536 transactions, and a walk through more evicts what the next needs.

Two things of ours made it worse:

1. **Misses end in sleeps for inner locks, and `sem_wait` in `waits.c` spins for 50 µs first.** That was over a third of the backends' samples. A miss's checksum was 2%, so the guess that our checked reads are the cause was wrong.
2. **Four such sleeps in a transaction mark its session as one of a crowd** (`CONTENDED_SLEEPS`), and all crowds share nine turns (`CROWD_TURNS` in `turns.rs`), however many cores there are.
   The share of visits that went through those turns rose with the misses, from 1% to 79%. Nine turns fill four cores, and would leave most of 17 idle.

## What was measured

15, flat out with 800 connections on nine cores, four of them for transactions. The machine had a load of 150 to 250, so rates are rough, and the counts and CPU times say more. Windows are 3 s, one each 4 s after the transaction began.

| Pages | | Before | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 32 | Writes a second | 8,150 | 7,310 | 7,441 | 5,391 | 4,451 | 3,653 | 3,669 |
| | Backends' µs a write | 268 | 285 | 309 | 481 | 647 | 673 | 887 |
| | Hits a write | | 50 | 150 | 240 | 317 | 318 | 440 |
| | Misses a write | | 0 | 0.1 | 8 | 16 | 20 | 27 |
| 32, again | Backends' µs a write | 310 | 285 | 292 | 405 | 539 | 707 | 790 |
| | Visits in the crowds' turns | 8% | 1% | 0% | 8% | 26% | 59% | 79% |
| **1,024** | Writes a second | 10,170 | 6,374 | 5,949 | 6,687 | 6,233 | 5,602 | 5,725 |
| | Backends' µs a write | 258 | 270 | 325 | 310 | 361 | 389 | 400 |
| | Hits a write | | 49 | 128 | 232 | 487 | 600 | 793 |
| | Misses a write | | 0 | 0 | 0 | 0 | 0 | 0 |
| 1,024, again | Backends' µs a write | 308 | 349 | 328 | 320 | | | |
| | Visits in the crowds' turns | 5% | 12% | 32% | 12% | | | |

After 24 s a write costs the backends half as much, and 56% of the rate is left where 45% was. Two more windows of that run had 592 and 816 µs, and 30% and 23% of the rate, still with no miss: the fall goes on, with the versions to walk.
The last run was cut short by its time limit. Its share of crowds is no lower than with 32 pages at that age, and it is not known how much of that is the busy machine's.

`tidemark bench` flat out for 20 s each, with 2 million bookings, in single runs of a debug build without batches, on the same nine cores:

| Writes a second | As it is | With foreign keys | And the open transaction |
|---|--:|--:|--:|
| 15, the release e56d42f9 | 16,367 | 17,578 | 7,951 (45%) |
| 15 | 13,984 | 14,091 | 10,038 (71%) |
| 18 | 17,103 | 14,043 | 13,137 (94%) |

**Not measured: the whole machine.** There 18 had kept all its rate with 4,096 to 8,192 pages set by hand, which is what a machine with 32 GB now gets.
On 17 cores, 15's one lock for all lookups may be the next limit.

## Options on 15

| | |
|---|---|
| **Give PostgreSQL's own cache more slots as it starts** | Its header is in shared memory, has a name there, and is declared in a public header. The server's code is unchanged |
| Serve a miss from shared memory, with no system call | Not built. The miss would still take the lock exclusively twice, which is what makes the others sleep |
| Do not count sleeps for inner locks as a crowd | Tried in the even windows of the first and third run: no more writes, and with 32 pages a fifth to a half more CPU. [Journal 84](84-admission-by-what-backends-wait-for.md) needs them counted for hot parents. If 17 cores are still idle, leave out the sleeps for `SubtransSLRU` alone |
| Complete an overflowed snapshot from a list of our own | It would remove the lookups, and is the way to 80%. But there is no hook where a snapshot is taken, and a mistake shows uncommitted rows |

15 searches the slots one by one, and in time every slot is filled, so 1,024 would make each hit cost 512 comparisons. The shim therefore evicts the pages from before the oldest transaction as it goes. That gain is reasoned: no run was long enough to fill the slots.
The caches of multixacts grow eightfold, since they are searched under an exclusive lock. This job never missed them, so that gain is not measured either. Journal 84 saw hot parents fall there.

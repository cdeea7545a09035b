# Beside an old transaction, a lookup begins at the newest version and needs no pg_subtrans

## The problem

With foreign keys, and beside one open transaction with 100 savepoints, the job's writers on 15 kept 71% of their rate at first and a quarter after 32 s ([journal 321](321-one-open-transaction-with-many-savepoints.md)).
After 28 s, 42% of ten cores went to `SubtransSLRULock` and the search under it. Admission added nothing by then: one visit in a hundred used the crowds' turns. Both causes are PostgreSQL's own.

1. Nothing is pruned, and a lookup by key tries every version of its row. For this job that is about 50 more for each write with every second, at 40,000 a second.
2. Snapshots list no subtransactions, so each of those versions costs two lookups in `pg_subtrans`.

## The options

Only the two that were chosen were built. The others fell by reasoning.

| | Verdict |
|---|---|
| Complete an overflowed snapshot | No hook sees it being taken, and a subtransaction's id is given out before its parent is noted |
| Spare process entries that hold the surplus subtransactions | They would have to go at every rollback to a savepoint, which has no hook in time. And each snapshot would be searched through all of them |
| Give PostgreSQL a snapshot with a later `xmin` | It would mark the open transaction's rows as aborted |
| Remember which chains are dead | All but the busiest rows have chains of one or two versions, so it would save a half or two thirds, for a table of millions |
| Kill the index entries of versions that no snapshot sees | That would mend queues too. But only a backend's oldest snapshot is published, and a mistake damages an index for good |
| Skip the check of uniqueness when an update keeps its key | It races with an insert of that key, unless the new TID is the higher |
| **Scan a unique key backward, and stop at the first row** (`newest.c`) | The planner makes the same assumption for a unique join |
| **Judge a version by the snapshot's oldest transaction that is not old and still running** (`elders.c`) | It holds for any index, and for any number of subtransactions |

Neither acts until something has kept rows from being pruned for 4,096 transactions.

## What each gained

15, flat out with foreign keys on 600 connections and ten cores that ran nothing else, with 500,000 bookings. Runs are single.

| Writes a second | Without the transaction | Its first seconds | After 24 s | After 32 s | After 48 s |
|---|--:|--:|--:|--:|--:|
| Before | 23,943 | 16,242 | 7,963 | 7,365 | |
| Backward scans alone, in a debug build | 21,765 | 16,227 | 13,746 | 10,244 | |
| And `elders.c` | 28,015 | 24,124 | 24,757 | 19,614 | 19,982 |

A run of 150 s kept 64% of 27,152. By each 18 s: 28,599, 20,078, 18,249, 19,838, 12,693, **6,605**, 13,126, 19,155.

**The dip was not traced.** The guess: autovacuum had entered old pages in the free space map, so for a while new versions went to low TIDs, where a backward scan comes last.

On 18, while other work took half of those cores, a minute kept 94% of 11,180. `tidemark bench --real-schema` ran there for 70 s with no error or wrong answer, but too disturbed to compare with the plain job.

For the answers, transfers with savepoints, foreign keys and rollbacks ran for 50 s beside three transactions of 90 subtransactions that kept ending. Readers summed the table by key and by an index scan, and always got zero.
That was on 15 and 18, and on 15 again with 8 in place of 4,096.

## Wrong guesses

- That the newest version has the highest TID. Each backend fills a page of its own, and an idle one's is old: one lookup read 36 pages. So backward scans alone left most of the lookups.
- That ending a scan needs nothing but an empty answer: [L330](bugs/L330-current-of-beside-an-old-transaction.md).

## What is left

An update that moves its row to another page still checks the key against every old version. Scans of other indexes still visit each, as at the head of a queue.
Sequential and bitmap scans still look in `pg_subtrans`, and serializable transactions gain nothing.

# Row security in the engine

## The problem

Tables under row security were refused, and so were `SET ROLE` and barrier views over tables that the reader lacked. So no tenant could use the analytic endpoint.

## Keeping rows hidden

Our SQL has no side effects, so a hidden row can show only through an error or a figure.

| Option | Against |
|---|---|
| Put the policy first in the filter | A policy with a subquery is a join, and the reader's failing cast moves beneath it |
| Fence it with `OFFSET 0` | One thread, no pruning and no kept totals |
| Leave it to the row store | Row speed for every query of the table |
| **A node that only plain comparisons pass** | One more node, which a rule that does not know it does not pass |

"Cannot fail" would let more through than "plain", but only plain conditions prune files, and a kernel that is wrongly marked would then be a leak.
With a policy on a tenth of 2 million rows, a sum took 14 ms (development build, busy machine, one run).

**PostgreSQL 15 is less strict.** In a barrier view with a column `note::int` and a semi-join, `WHERE number > 0` is leakproof, so it is pushed down with the cast, and the error quotes
a hidden row. Our test first failed for that, on PostgreSQL's side. Nothing passes our barrier if a column beneath it can fail.

## Which policy holds in the past

Grants are today's at every position, and so are policies. A policy is SQL in today's names, so each column and function that it names must be the same at the position.

A policy that reads a table of members is the hard case. In the past it would let in someone who has been removed since. Reading that one table at the present would put two positions in a statement.
So it is refused at a named position. Under `REPEATABLE READ` it reads the snapshot, as PostgreSQL does.

PostgreSQL checks `SET ROLE` once. We check it at each query, since no node may honour a right that has been withdrawn.

Independent testing found that `RESET SESSION AUTHORIZATION`, by which pools reset a connection, left the role in force. That setting had been a harmless no-op while there was no `SET ROLE`.

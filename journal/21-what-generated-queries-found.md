# What generated queries found

About 200 hand-written adversarial queries agreed with PostgreSQL on their first run, apart from one spelling of a
timestamp, a sum of floats, an overflow that we do not raise, and a whole row's type. So did TPC-H. Random queries from a
grammar then found the following, mostly in DataFusion's physical operators, which we had assumed could not matter.

| Found | Cause | Now |
|---|---|---|
| **Wrong ranks** after an outer join | DataFusion remembers that a filter made a column constant, even when the join has since made it null, and drops the sort | The optional side's columns pass through a function that it cannot see into |
| **Wrong ranks** after a full join, once in 100,800 queries, after that fix | Two columns that equalled one constant before the join are still taken to be equal | Each column's function is a different one |
| **Wrong sums** over `RANGE ... AND 5 PRECEDING` with null keys | Rows are answered before all their peers have come | Refused if such a frame meets a null or infinite key |
| **Wrong rows** from a subquery correlated on `-0` (a hand-written query) | Its joins take 0 and -0 for one value | Floats pass into subqueries as their bits |
| **A query that never ends**, with no CPU in use | Not traced; it went with the joins' dynamic filters | Those are off. Our scan made no use of them |
| A panic on `ORDER BY ... LIMIT 0` | Its top-k asserts that k is positive | An empty plan |
| Plans that fail DataFusion's own check | It cannot reason about the order of a comparison of bytes | We sort only by columns |
| A panic on a window over a NaN constant | Ours: an expression was not equal to itself | Constants compare by identity |
| `HAVING true` taken for the grouping key `true` | Ours | Refused |

The wrong ranks and the hang appeared only after the grammar learned to put constants and filters under outer joins, on a
hunch. Before that, 27,000 queries had shown neither. A grammar finds what it can say: extend it with each new
construct, and run `make test-sql` at each upgrade of DataFusion.

## The last run

| | Queries | Same rows | Both fail | Only we fail | Only PostgreSQL fails | Different |
|---|---|---|---|---|---|---|
| The SQL crate on tables in memory, seeds 0 to 100,000 | 100,000 | 89,380 | 9,814 | 700 | 106 | 0 |
| Both endpoints of a cluster, seeds 200,000 to 209,000 | 9,000 | 7,988 | 946 | 62 | 4 | 0 |

Of the 700, about 150 are refusals: a subquery that must be shared inside another correlated one (92), `age` of an
infinite timestamp (58), and a plan that fails DataFusion's own check (at least 4, cause not traced). The rest are overflows
and divisions by zero; in those that we read, PostgreSQL's plan had skipped the expression and ours had not. The 106 are the
reverse. The first row's seeds are also those that the fixes were made against; the second's were new.

## What they could not find

An independent trial by hand found three faults that no generated query reaches, since they lie in the database
around the query or in time.

- `ALTER SYSTEM SET timezone` and a database's own `DateStyle` were ignored. We had filed that under output formats,
  but they decide which day a timestamp falls on and how `01/02/2020` is read. The first is now applied, and a stored
  setting that cannot be honoured refuses queries.
- A user's own `upper(varchar)` lost to the built-in. A name that a user has also defined is now refused.
- A nested loop in which few pairs match ignored cancel for over a minute. It now gets its rows 256 at a time.

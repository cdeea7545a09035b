# W110 and W111: two things that PostgreSQL's plan decides

Both were found by independent testing.

**W110.** `SELECT rate FROM fx WHERE code = 'EUR' UNION ALL SELECT 1 LIMIT 1` gave the default in 56 runs of 80. SQL leaves that order open, and so does the manual.
But PostgreSQL runs the branches in turn, and people rely on it.

| Option | |
|---|---|
| Sort by the branch's number | It reads all of every branch, and never ends on an endless recursion |
| An operator that runs the branches in turn | The right end, but a correlated subquery loses its limit to a window before that |
| **Refuse it, so that the row store answers** | Chosen. It costs a few tenths of a second |

That applies to `LIMIT 1` and to an SQL function's first row, unless the branches are whole tables, as partitions are. Other limits, `ARRAY()` and a temporary table's serial still see the branches in any order.

**W111.** `CREATE TEMP TABLE AS` gave `CASE WHEN true THEN amount ELSE 0 END` no scale. PostgreSQL takes the column from the plan, where only `amount` is left, so later values were rounded there and not here.
Such a column is refused, with 42P18. The first try used 0A000, and the row store then gave the same wrong column. A strict function that only returns its argument is not caught.

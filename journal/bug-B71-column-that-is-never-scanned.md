# B71: a column that was named but never scanned took no privilege

**How it showed.** In checking [W45](bug-W45-rows-that-postgresql-cannot-type.md). A role with a grant on some columns got an answer to `SELECT count(*) FROM (SELECT secret FROM t) s`, or with `2 IN (1, 2, secret)`.
PostgreSQL denies both, and [promises.md](../docs/promises.md) says that privileges are PostgreSQL's. No value of the column was read or shown.

**Cause.** Columns' grants were checked only at the scan, after the planner had dropped what the result does not need.

**Fix.** The binder also denies a column where it is named: by itself, by `*`, in a whole row or by `USING`. In a view it goes by the role that PostgreSQL would check.
The check at the scan stays. It alone covers what has no grants today: a dropped column, and a view that is not as it is now.

**Test.** Four queries in `analytic/access`: `privileges_are_those_of_now_even_in_the_past`. Such queries were seen to be answered without the fix.
34 statements were also compared with PostgreSQL as such a role, with joins, aliases, partitions, views, `COPY` and `pg_stat_activity`. 14 differed before, and one does now, which is the cost.

**Cost.** A column is denied also in a part that PostgreSQL's plan drops, such as a `WITH` query that nothing reads, and as soon as the statement is prepared. That was so for tables already.
One more look at the grants for each table of a statement, which was not timed. The fix was not checked independently.

# B71: a column that was named but never scanned took no privilege

**How it showed.** In checking [W45](W45-rows-that-postgresql-cannot-type.md). A role with a grant on some columns got an answer to `SELECT count(*) FROM (SELECT secret FROM t) s`, or with `2 IN (1, 2, secret)`.
PostgreSQL denies both, and [promises.md](../../docs/promises.md) says that privileges are PostgreSQL's. No value of the column was read or shown.

**Cause.** Columns' grants were checked only at the scan, after the planner had dropped what the result does not need.

**Fix.** The binder also denies a column where it is named: by itself, by `*`, in a whole row or by `USING`. In a view it goes by the role that PostgreSQL would check.
The check at the scan stays. It alone covers what has no grants today: a dropped column, and a view that is not as it is now.

**Test.** Four queries in `analytic/access`: `privileges_are_those_of_now_even_in_the_past`. Such queries were seen to be answered without the fix.
34 statements were also compared with PostgreSQL as such a role, with joins, aliases, partitions, views, `COPY` and `pg_stat_activity`. 14 differed before, and one does now, which is the cost.

**Cost.** A column is denied also in a part that PostgreSQL's plan drops, such as a `WITH` query that nothing reads, and as soon as the statement is prepared. That was so for tables already.
One more look at the grants for each table of a statement, which was not timed.

**Checked independently.** The fix was read, and 213 statements of ordinary roles, 42 of them for W45 and W48, were compared with PostgreSQL on release builds of 9498a74 and of the fix.
They had column grants with `count(*)`, `EXISTS`, `USING` and `NATURAL`, aliases, whole rows, system and generated columns, partitions and heirs, policies, and views: plain, nested, `security_invoker` and `security_barrier`.
21 more ran at `latest` and at a past position, after columns, tables and grants had changed. No value leaked, and no rows differed. Seven that PostgreSQL denies were answered before, and are denied now.
- Only a `WITH` query that nothing reads is newly denied, in a statement or in a view. That is the cost above. One statement that fails on both sides now has 42501 in place of 42803.
- Users' SQL functions, and tables whose policies apply, are refused as before, so the fix does not reach them.
- As before the fix, a role whose only grant on a table is `SELECT (tableoid)` is denied that column, which PostgreSQL shows. That is [B73](B73-a-grant-on-a-system-column-alone.md).

# C21: a recursion that only a LIMIT ends never returned

**How it showed.** `... SELECT n FROM r WHERE n NOT IN (SELECT k FROM used) LIMIT 1`, and `EXISTS (SELECT FROM r WHERE n = 5)`, ran until they were cancelled.

**Cause.** The recursion was the side of a join that is read whole.

**Fix.** A recursion whose step drops no rows counts as the largest input, so it is the side that is read bit by bit. An uncorrelated `EXISTS` of a recursion stops at its first row.

**Tests.** `crates/olap/sql/tests/sql/planner.sql`, and `analytic/corners.sql`.

**Cost.** None measured.

**Checked independently.** Windows, scalar subqueries, cross joins and two limits over such a recursion ended. With `UNION` in place of `UNION ALL` it did not, which is
mended. Nor did a correlated subquery or lateral function for each of its rows, which needs all those rows first, and is now refused at once.

**Checked independently, again.** Correlated subqueries over a recursion that ends by a condition, by `UNION` or under a limit were not refused. A statement that was taken out of `planner.sql` does not end on PostgreSQL
while its table is unanalysed, and ends here. A step that reads no table now counts as 100,000 rows, so a smaller table is the side that is held, and a computed `LIMIT` of an endless recursion is refused. Both are in `corners.sql`,
and neither has had an independent check.

**Every other form.** A condition that never fails, a `UNION` or a cycle cannot be told from an end. Taking every recursion for the largest input would hold the table in memory
in everyday walks of a tree, and filters, windows and shared plans save rows up too. So a recursion that PostgreSQL might stop early, under a `LIMIT` or in a subquery of an expression
and before any sort or aggregate, has a bound (`physical/recursion.rs`). It is refused (0A000) once its steps have taken 2 s, and 10 million rows or 20,000 rounds, or 1,000 if they read a table.
A first bound of 1,000 rounds for all refused, under load, forms that had been answered: joins save up 16,384 rows before the limit sees one.
The search for a free number among 150,000 takes more still, so a step that has no condition at all gets 250,000 rounds. Its refusal can take a minute.
One that a limit reads directly has none. `differential`: `a_recursion_that_only_its_reader_ends_is_answered_or_refused`.

That costs the answer of a recursion in such a place that does end, but only later. Whether one near the bound is answered depends on the node's load.
A sort that PostgreSQL drops for a condition (`WHERE n = 5 ORDER BY n LIMIT 1`) is treated like a constant one.

**The bound, checked independently.** It refused ordinary queries: a chain of 3,000 rows in a table of 300,000, under `IN`, `NOT EXISTS`, a scalar subquery or a join's `LIMIT`.
Now a step's columns that are made of tables' values, or equal such a value, are watched once the bound is passed, and a new value there starts the count afresh. There are only so many.
A walk in a circle is refused after twice the rounds, or after going round. A long walk that selects no such column is still refused, and so is a long count with no table.
`differential`: `a_long_walk_through_a_table_is_answered_and_one_in_a_circle_is_refused`.
Checked independently with 19 walks and circles, by text, `jsonb` and outer joins and beside volatile columns: each ended, with the right rows or a refusal.

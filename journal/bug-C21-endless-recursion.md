# C21: a recursion that only a LIMIT ends never returned

**How it showed.** `... SELECT n FROM r WHERE n NOT IN (SELECT k FROM used) LIMIT 1`, and `EXISTS (SELECT FROM r WHERE n = 5)`, ran until they were cancelled.

**Cause.** The recursion was the side of a join that is read whole.

**Fix.** A recursion whose step drops no rows counts as the largest input, so it is the side that is read bit by bit. An uncorrelated `EXISTS` of a recursion stops at its first row.

**Tests.** `crates/sql/tests/sql/planner.sql`, and `analytic/corners.sql`.

**Cost.** None measured.

**Checked independently.** Windows, scalar subqueries, cross joins and two limits over such a recursion ended. With `UNION` in place of `UNION ALL` it did not, which is
mended. Nor did a correlated subquery or lateral function for each of its rows, which needs all those rows first, and is now refused at once.

**Checked independently, again.** Correlated subqueries over a recursion that ends by a condition, by `UNION` or under a limit were not refused. A statement that was taken out of `planner.sql` does not end on PostgreSQL
while its table is unanalysed, and ends here. A step that reads no table now counts as 100,000 rows, so a smaller table is the side that is held, and a computed `LIMIT` of an endless recursion is refused. Both are in `corners.sql`,
and neither has had an independent check.

**Still open.** A condition that never fails (`WHERE n > 0`) beside a larger table, and such a condition or `UNION` under a computed `LIMIT`, run until they are cancelled: `sql/recursion_that_may_end_never_returns.sh`.
Taking every recursion for the largest input would hold the table in memory in everyday walks of a tree.

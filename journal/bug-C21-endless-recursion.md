# C21: a recursion that only a LIMIT ends never returned

**How it showed.** `... SELECT n FROM r WHERE n NOT IN (SELECT k FROM used) LIMIT 1`, and `EXISTS (SELECT FROM r WHERE n = 5)`, ran until they were cancelled.

**Cause.** The recursion was the side of a join that is read whole.

**Fix.** A recursion whose step drops no rows counts as the largest input, so it is the side that is read bit by bit. An uncorrelated `EXISTS` of a recursion stops at its first row.

**Tests.** `crates/sql/tests/sql/planner.sql`, and `analytic/corners.sql`.

**Cost.** None measured.

**Checked independently.** Windows, scalar subqueries, cross joins and two limits over such a recursion ended. With `UNION` in place of `UNION ALL` it did not, which is
mended. Nor did a correlated subquery or lateral function for each of its rows, which needs all those rows first, and is now refused at once.

**Still open.** A step with a condition that never fails (`WHERE n > 0`) under such a join, and a `LIMIT` whose count is a subquery, run until they are cancelled.
Taking every recursion for the largest input would hold the table in memory in everyday walks of a tree.

# B70: a bare `NULL` in a grouped or sorted side of a `UNION` was taken for `text`

**How it showed.** In mending [W45](W45-rows-that-postgresql-cannot-type.md). `SELECT NULL, sum(n) ... GROUP BY k UNION ALL SELECT k, n ...` was refused.
Its check found that this could also be a wrong answer: a literal in that place made a `citext` or `char(n)` of the other side `text`, so `UNION` kept both `A` and `a`.

**Cause.** `GROUP BY`, `HAVING` and `ORDER BY` made every untyped column `text`. PostgreSQL does so only for their keys.

**Fix.** 26a6727. The same here.

**Test.** Cases in `corners.sql`, one of them with `citext`.

**Cost.** None measured.

**Checked independently**, with W45: some 65 statements with such literals in set operations, subqueries, outer joins, grouping sets and recursion.

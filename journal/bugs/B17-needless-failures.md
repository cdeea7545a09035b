# B17: queries failed that PostgreSQL answers

**How it showed.** tests/bugs/sql/needless_failures.sql: divisions by zero behind a `CASE` or an `AND`, `FROM t, jsonb_array_elements(j) WHERE jsonb_typeof(j) = 'array'`,
a refused `UNION ALL ... ORDER BY`, and a few literals.

**Cause and fix.**
- DataFusion's rules took expressions out of a join's condition, and made plans that failed their own check. They went with [W2](W2-a-sort-moved-below-an-offset.md). The literals went with W25.
- An uncorrelated subquery's aggregate or limit was computed whether or not a row needed it. What may fail in its select list now gets rows only if some outer row reaches its branch.
- That could not be done inside a correlated subquery or a recursion's step, and covered only the select list. So such a subquery now keeps its error as a value
  (`plan/failure.rs`), which is raised in the place of the call, if a row gets there.
- In an outer join's condition all subqueries were joined to one side, though they or their guards read the other. Each now goes to the side that it reads. A full join
  whose subquery reads both is a left join and the unmatched rows.
- A lateral item was run for a copy of the left side that the `WHERE` never reached. Joins are now made after the `WHERE` is bound, and its conditions on the left side come first.

**Tests.** `crates/olap/sql/tests/sql/order.sql` and `planner.sql`, and `sql/case_does_not_protect_a_nested_subquery` in tests/bugs.

**Cost.** For such a subquery the outer rows are computed again, up to the first that needs it. Such a full join holds its right side and its matches in memory. Neither was measured.

**Checked independently,** before errors were kept. 50 statements: lateral items before, after and inside outer joins, guarded subqueries with volatile guards, order, errors, groups and windows, and sorts of rows with no columns. None gave wrong rows.
A guard in the lateral join's own `ON` did not protect it, which is mended and in `corners.sql`. A guard that is a subquery (`WHERE id IN (SELECT ...)`) still does not protect a lateral item.

**Left as it is.** `AND` and `OR` are not promised to protect a subquery, and in a `WHERE` they may not. A correlated subquery of a recursion's own rows is refused, as docs/sql.md says.

**Checked independently, again.** 10,000 generated queries of nested outer joins, `CASE`, `COALESCE`, nulls, groups, windows and recursions gave no wrong rows. 25 failed where
PostgreSQL did not compute the subquery, nearly all in a join's condition, and three that a6a0212 answers were too large (54001). 21 with `random()` were right or refused.
But the full join tested its condition once for each half. With a subquery that may pick any row (`LIMIT 1` on a large table) it **lost rows of the right side, and gave others twice**.
The unmatched rows are now those whose numbers are not among the matches. That is in `order.sql`.

**That full join, checked independently.** 510 new queries had it nested, correlated, lateral, in recursions and shared, over duplicates and empty sides, and with conditions that vary. Two were refused, and the rest had PostgreSQL's rows.

**Checked independently, by hand.** See the last check of [W2](W2-a-sort-moved-below-an-offset.md). It held.

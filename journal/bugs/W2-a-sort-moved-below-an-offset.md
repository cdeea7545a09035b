# W2: a sort above a subquery's OFFSET kept other rows

This entry also has the fix, the tests and the cost of W3 to W8.

**How it showed.** `SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 5) p ORDER BY id, g` gave no rows.

**Cause.** DataFusion pushed the outer sort through the limit, without its skip. All its physical optimizer's rules ran, and they act on
beliefs about order, constants, uniqueness and statistics, of which several are false. Switching rules off one by one, and fencing
sorts and limits, had been tried and left 876 and 613 of 900 wrong answers (tests/bugs/sql/REPORT.md).

**Fix.** The rules are named in `crates/olap/sql/src/physical`. Of DataFusion's only JoinSelection, the joining of an aggregate's two phases
on one thread, EnsureCooperative and its final check remain. Our own rule puts an operator that claims nothing above every input, and
gives each operator the repartition, sort or merge that it asks for. Limits stay where they are, and only tell the operator below how
many rows will do. The earlier workaround for one sample, `forget_constants`, is gone.

**Tests.** `tests/sql/planner.sql` runs in `sql` and in sql `differential`; 23 of its statements differ on a6a0212. `differential/pipelines`
draws 2,000 pipelines and compares their order too, on one, three and four threads, half of them with partitioned joins and about 2,200
spilled files. With DataFusion's rules put back, 157 of them differ. With ours none does, nor do 30,000 others. The scripts of W2 to W8 pass.

**Cost.** CPU time of the query node, in ms for each query, over 2 million rows. Both are debug builds on a loaded machine, so
differences below a quarter mean nothing.

| Query | Before | After |
|---|--:|--:|
| One row by its key | 3.1 | 3.6 |
| `count(*)` | 8 | 7 |
| `GROUP BY`, 1,000 groups | 52 | 52 |
| `GROUP BY`, 2 million groups | 815 | 925 |
| The same with 400 MB of memory | 2,615 | 2,335 |
| A join with 100,000 rows, grouped | 94 | 90 |
| A join with itself | 417 | 443 |
| `ORDER BY ... LIMIT 10` | 80 | 42 |
| A whole sort by text | 1,150 | 1,210 |
| The same with 400 MB | 1,625 | 2,075 |
| Two windows | 853 | 890 |
| **`DISTINCT ... ORDER BY ... LIMIT 10`** | **44** | **144** |
| **A running sum with `ORDER BY ... LIMIT 10`** | **86** | **1,870** |
| **20,000 rounds of a recursion** | **167** | **503** |

A window under a limit is now computed for all rows, and rows that are already in order are sorted again. No format or protocol changed.

**Checked independently.** Another generator, of everyday queries over six types with nulls and a partitioned table, compared rows and order on a whole cluster: pages, ties, grouping sets,
windows, set operations, `DISTINCT ON`, outer, lateral and correlated joins, `WITH` and recursion. On a6a0212 it got 13 wrong answers in 760 queries. With the fix it got none in 8,800 on small tables,
nor in 330 on 600,000 rows with 1.5 GB of memory. The four of those that ran out of time or memory did so on a6a0212 too. It found one new failure: XX000 for
`sum(DISTINCT 0.00)` over a union, from a merge of rows that have no columns. That is mended, and in `planner.sql`.

**Checked independently, with spills.** Five queries of the kinds of W2 and W4 to W7 ran on 600,000 wide rows with 400 MB for the node. `EXPLAIN ANALYZE` showed their sorts and aggregates spilling, up to 60 times, and all
gave PostgreSQL's rows in its order. One sort was above a join; the join itself did not spill. A sort under an `OFFSET` in a subquery can run out of memory (53200), as on a6a0212. W3's kind did so once and was right once, with no spill seen. W8 was not tried.

**Checked independently, by hand.** About 170 queries as analysts and their tools write them, on 60,000 rows and more: pages, limits over joins, windows, grouping sets, lateral items,
guarded subqueries and recursions, which covers the kinds of W2 to W8 and B17. In text, each had PostgreSQL's rows, order and description, or was refused.

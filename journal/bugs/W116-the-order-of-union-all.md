# W116: UNION ALL lost its order

Found by independent testing of the admitted wrong answers.

**How it showed.** `(… ORDER BY amount DESC) UNION ALL TABLE archive` came unsorted. `overrides UNION ALL defaults LIMIT 1` gave the default in about half of the runs.

**Cause.** A branch's order was dropped, and branches run side by side. The earlier fix refused `LIMIT 1` above one shape of plan, and missed whole tables, joins, windows and aggregates.

**Fix.** A query already passes sort keys up to whatever can see its order. A union now has such keys: the branch's number, and then each branch's own (`bind/branch_order.rs`).
Our sort is stable, so a series or an array in a branch keeps its order. Where nothing reads the keys, as under `count(*)`, they are pruned. `VALUES` that are not constant are such a union too.

Above a join, or a window that sorts, PostgreSQL's order depends on its plan. The keys are marked there, and whatever makes a value of them or chooses rows by them is left to the row store.

**Options not taken.**

| Option | Why not |
|---|---|
| Refuse each union whose order is consumed | `SELECT count(*) FROM a UNION ALL SELECT count(*) FROM b` would read rows on one core |
| Number each branch's rows by a window | No filter passes beneath a window, so views of unions would stop skipping files |
| Also refuse a joined union whose rows go straight to the client | No value depends on that order, and no other join has PostgreSQL's. They come branch by branch |

A first attempt refused a window that had its own `ORDER BY`, since windows are read last while a statement is described. The test `pipelines` caught it.

**Cost.** Not measured. A union whose rows reach the client is sorted, so its first row comes after the last has been read, and a bare `LIMIT` runs all branches.

**Tests.** `analytic fallback::the_order_of_branches_holds_for_whatever_consumes_it`, which fails at 2422e60, and the end of `crates/olap/sql/tests/sql/order.sql`.

**The order of a joined union** is one of PostgreSQL's own. `tests/bugs/again/joined_union_has_the_order_of_a_plan.sh` finds it under some method of joining, for each of seven joins. See also [W141](W141-a-lateral-union-is-sorted-by-branch.md).

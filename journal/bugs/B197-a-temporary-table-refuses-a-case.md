# B197: a temporary table refuses a case

**Found by** independent testing of the fix of W128, which brought it.

**How it showed.** `CREATE TEMP TABLE AS` gets 42P18 for some plain `CASE` over a `varchar(n)` or `numeric(p,s)`.

**Cause, by reading.** `bind/assignment.rs` doubts conditions that no constant can settle.

**Fix.** A doubt is no longer a refusal. The row store plans the query and tells each column's modifier, and the table gets those. The engine still computes the rows.
The guess is narrower too, so that these forms need no row store: a subquery, or a `CASE` whose first condition reads a column, is not constant. It now also doubts a union that a condition may cut to one branch.

**Cost.** One visit to the row store for a doubted column. Where that cannot be had, 42P18 remains.

**Test.** `tests/bugs/again/temporary_table_refuses_a_plain_case.sh`, which fails at d792f16. `analytic temporary::a_scale_that_postgresql_takes_from_its_plan_is_not_dropped` now compares values where it expected refusals.

**Narrowed.** A `true` in an `AND` settles nothing, and a function is judged by its body. `analysts/small_needless_refusals` has both.
The engine does not know which functions PostgreSQL folds, so `analysts/doubted_scale_needs_the_row_store` still fails.

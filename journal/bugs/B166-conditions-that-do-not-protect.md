# B166: CASE, OR and the like did not protect what follows

Found by independent testing of the engine, the guards and the admitted wrong answers.

**How it showed.** `seats = 0 OR (SELECT count(*) / seats …) < 1` failed with 22012. So did a guarded left side of `IN (SELECT …)`, a guarded column of a view, and a lateral item after a `WHERE` with a subquery.

**Cause.** Conditions protect within one operator. A subquery becomes a join, and a view's column a projection beneath its uses, so they are computed for all rows first.

**Fix.** Earlier fixes taught single rewrites about guards, and each left others. Now a plan that computes something fallible in or beneath a join, or beneath a limit or a condition, is known to be in doubt (`plan/eager.rs`).
If it fails for a value before its first row, the row store answers. If that cannot run the query, the engine's error stands.

**Cost.** In such a plan a true error comes only once the row store has met it, or has run out of time.

**After the first row** the row store cannot take over. So a plan in which a condition guards a column that may fail beneath it holds back its first 16 MB.
A first version held back all rows, by a sort. Independent testing showed a cursor's first fetch time out for that (`queries/cursor_with_a_case_computes_all_rows_first`). Skipping the rows that were sent would have needed both stores to give the same ones.
Changes of temporary tables begin again with the row store's rows, and a cursor `WITH HOLD` keeps its fallback. `analytic temporary::the_row_store_gives_the_rows_of_a_change_that_the_engine_cannot` has the changes and a long result.

**What is left.** The needless error remains beyond those 16 MB, and where the row store cannot run the query.

**Test.** `analytic fallback::a_value_that_postgresql_never_computes_fails_no_query`, which fails at 2422e60.

`tests/bugs/analysts/spared_value_fails_without_the_row_store.sh` shows what is left. No further fix was tried.

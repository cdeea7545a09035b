# S28: a removed member reads through a window

**Found by** independent testing of the fix of S21, which missed it.

**How it showed.** In the past, a view of one table that decides by a window or `HAVING` lets a removed member in.

**Cause, by reading.** `tables/loans.rs` and `loans.c` count only reads of tables, though one row can decide about others.

**Fix.** A list of what is allowed. The engine lends only if the view's plan has nothing but scans, filters, projections and unions, and bare totals of those. The row store follows each table up to the reader, and allows only queries that take rows one by one, and plain totals last of all.

A first attempt counted windows and `HAVING` as reads. It missed a `CASE` or a product of two aggregates, a filter above a grouping, and `ORDER BY … OFFSET`.

**Cost.** In the past, the row store answers for a view that computes with its totals. A view with a window, a limit or a ratio of two sums is closed there to those who may not read its table.

**Test.** `tests/bugs/again/removed_member_reads_on_through_a_window.sh`, which fails at d792f16. `analytic past_routes` has the other forms.

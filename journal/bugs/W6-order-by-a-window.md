# W6: ORDER BY a window's result was skipped

**How it showed.** A moving maximum came in reverse, and nulls at the wrong end.

**Cause.** DataFusion declares running minima, maxima and counts sorted, in the wrong direction or with nulls misplaced.

**Fix.** No operator sees what its input claims, so the sort runs.

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

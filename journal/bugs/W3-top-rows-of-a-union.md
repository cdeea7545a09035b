# W3: ORDER BY with LIMIT over a union lost its top rows

**How it showed.** With a label for each branch as the first key, the answer was another branch's rows in some runs.

**Cause.** A key that is constant in each partition was dropped from their sorts, which share one cut-off.

**Fix.** A sort is told of no constant, so it keeps all its keys.

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

# W4: later sort keys were ignored after GROUP BY

**How it showed.** Rankings with an aggregate as their first column came in the wrong order.

**Cause.** DataFusion took the first column after a projection for the unique key of the grouping.

**Fix.** A sort is told of no constraint or order, so it always runs with all its keys.

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

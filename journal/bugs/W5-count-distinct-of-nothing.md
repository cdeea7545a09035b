# W5: count(DISTINCT x) of nothing was 1

**How it showed.** For a constant or null column of a view, also when there was no row.

**Cause.** The rule AggregateStatistics answered from a count of distinct values that was called exact.

**Fix.** That rule does not run. Statistics only choose the side of a join that is held in memory.

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

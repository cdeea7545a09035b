# W8: WITH RECURSIVE ... UNION dropped rows

**How it showed.** A walk over 7 edges gave 3, when two rows differed only in where a null was.

**Cause.** DataFusion supposes that new rows are numbered in their order, which fails when their hashes collide.

**Fix.** The recursion runs as UNION ALL, and an operator of ours on both terms drops the rows already seen (`physical/recursion.rs`).

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

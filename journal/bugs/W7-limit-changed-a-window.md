# W7: LIMIT changed the values of a window over a window

**How it showed.** The last rows of a centred average of a centred average differed from those without the limit.

**Cause.** The rule LimitPushPastWindows cut the input after the greater look-ahead, and not after the sum of both.

**Fix.** That rule does not run, and ours passes no limit below a window. This is the largest of the costs.

**Test and cost.** `tests/sql/planner.sql` has it, and differs there on a6a0212. The generator and the cost are in
[W2](W2-a-sort-moved-below-an-offset.md).

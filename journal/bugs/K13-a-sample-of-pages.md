# K13: a SYSTEM sample drew rows

**Found by** reading the documented limits.

**Cause.** Both methods were one filter by `random()`.

**Fix.** Every row has its address, so the scan draws blocks by a keyed hash, alike in files and in the tail. The filter stays and passes all, since it tells the planner that the rows vary. Under row security the row store answers.

**Test.** `tests/bugs/analysts/system_sample_draws_rows.sh`, which fails at 1669b5b.

**Floats.** `analysts/another_plan_gives_the_engines_answer` shows PostgreSQL's own sum as 0.6 by an index and 0.6000000000000001 by its pages. The engine gives one of those.

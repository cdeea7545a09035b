# W71: a constant that was carried into a left join made up a row

**Found** by an independent reading of the new ordering of joins (journal 140), before any release had it.

**How it showed.** In `l LEFT JOIN r ON coalesce(r.x, l.a) = r.y WHERE coalesce(r.x, l.a) = 5`, the planner filtered `r` by `y = 5`. A row of `l` with `a = 5` then lost
its match, and passed the `WHERE` with nulls, which it fails with that match.

**Cause.** The expression has one value in `ON` and another after the join. Only conditions that do not read the right side are carried across now.

**Why the generated queries missed it.** None had one expression of both sides in both clauses. `pipelines` now draws that, and `tests/sql/planner.sql` has the case.

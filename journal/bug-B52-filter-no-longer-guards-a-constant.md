# B52: a `FILTER` that no row passes no longer guards a constant

**How it showed.** Found by the check of [B45](bug-B45-which-error-comes-first.md), whose fix caused it. `max(''::text::date) FILTER (WHERE ''::text <> '')` failed with 22007, where PostgreSQL
and the version before give NULL. So did a division by zero in an aggregate that the plan drops, as in a branch of `CASE` that is never taken.

**Cause.** Every constant in the arguments was computed while the query was bound. PostgreSQL computes only immutable functions, and only in what it keeps.

**Fix.** Only arguments whose constants are computed from numbers count, and their error is left in the filter, so it goes if the aggregate does.

**Test.** Three cases in `corners.sql`. Such queries were seen to fail before the fix, in a script.

**Cost.** An immutable function of text that fails behind such a filter gives rows again, where PostgreSQL gives an error. B45's seeds were not run again. This fix has not been checked by another.

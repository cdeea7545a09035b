# B52: a `FILTER` that no row passes no longer guards a constant

**How it showed.** Found by the check of [B45](B45-which-error-comes-first.md), whose fix caused it. `max(''::text::date) FILTER (WHERE ''::text <> '')` failed with 22007, where PostgreSQL
and the version before give NULL. So did a division by zero in an aggregate that the plan drops, as in a branch of `CASE` that is never taken.

**Cause.** Every constant in the arguments was computed while the query was bound. PostgreSQL computes only immutable functions, and only in what it keeps.

**Fix.** That part of B45's fix is undone: rows where PostgreSQL gives an error do less harm than an error where it gives rows.

**Tried first.** Counting only constants that are computed from numbers, and leaving their error in the filter. Aggregates that the plan drops still failed.

**Test.** Three cases in `corners.sql`. Such queries were seen to fail before the fix. The two cases that needed B45's fix are now in its script, as expected to fail.

**Checked independently**, the move of those two cases. They came with the fix that is undone, and `corners.sql` has lost nothing that it had before. Both are word for word in the script, and both show there: PostgreSQL fails, and we give NULL.
B45 lists them as open. The move is sound. The script also fails for its first case, so it is the output that would tell of a change in these two.

# W143: a view is empty across a cutover

**Found by** independent testing of the fix of L58, which brought it.

**How it showed.** A `REPEATABLE READ` transaction from before a `cutover` finds a materialized view empty.

**Cause, by reading.** The view is renewed by `TRUNCATE`, and a `COPY` without `FREEZE`.

**Fix.** The `COPY` freezes its rows, as PostgreSQL's own `REFRESH` does.

**Test.** `tests/bugs/again/reader_sees_a_view_empty_across_a_cutover.sh`.

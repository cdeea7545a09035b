# W48: an aggregate in a window that no call uses did not group the query

**How it showed.** In checking [W45](bug-W45-rows-that-postgresql-cannot-type.md). `SELECT 1 FROM a WINDOW w AS (ORDER BY sum(k))` gave a row for each of `a`, where PostgreSQL gives one.
A column that is not grouped by was also allowed there.

**Cause.** Such a window was left out of the plan. PostgreSQL adds its keys to the select list, hidden.

**Fix.** The same here (`keys_of_unused_windows`).

**Test.** Two cases in `corners.sql`, which differ without the fix, and one that guards everyday use.

**Cost.** What we cannot bind is refused in such a window too. The fix was not checked independently.

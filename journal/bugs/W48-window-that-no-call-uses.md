# W48: an aggregate in a window that no call uses did not group the query

**How it showed.** In checking [W45](W45-rows-that-postgresql-cannot-type.md). `SELECT 1 FROM a WINDOW w AS (ORDER BY sum(k))` gave a row for each of `a`, where PostgreSQL gives one.
A column that is not grouped by was also allowed there.

**Cause.** Such a window was left out of the plan. PostgreSQL adds its keys to the select list, hidden.

**Fix.** The same here (`keys_of_unused_windows`).

**Test.** Two cases in `corners.sql`, which differ without the fix, and one that guards everyday use.

**Cost.** What we cannot bind is refused in such a window too.

**Checked independently.** The fix was read, and 54 new statements were compared with PostgreSQL: unused windows under `DISTINCT`, `WITH TIES`, grouping sets, set operations, recursion and subqueries, and beside used ones that they inherit from. No rows differed.
- A key of a type that cannot be sorted, such as `json`, was still allowed there. It now fails, as in a window that is used. Two more cases in `corners.sql`. That change was not checked independently.
- A set-returning function in such a key is refused. Before the fix it gave too few rows.
- A key that would fail, such as `1 / (k - 1)`, is not computed, and PostgreSQL computes it. [docs/sql.md](../../docs/sql.md) leaves that open.

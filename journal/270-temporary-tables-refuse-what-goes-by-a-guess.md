# 270: Temporary tables and held cursors do what PostgreSQL does, or refuse

**Problem.** Three wrong outcomes were listed as open, each because its fix had a price ([W177](bugs/W177-temporary-tables-take-what-postgresql-refuses.md), [B233](bugs/B233-a-twin-collation.md)).
`UPDATE … SET id = id + 1` succeeded where PostgreSQL meets a duplicate on the way. A table kept a column whose collation was dropped, if that had a twin. `COMMIT` succeeded though a held cursor would fail.

**Rule.** Where the analytic endpoint cannot prove that it does what PostgreSQL does, it refuses with 0A000.

| Option | Verdict |
|---|---|
| A writable PostgreSQL for each analyst owns these | Not built. The row store is a standby that lasts for one position, and the columnar engine would lose those tables |
| Check keys row by row, in the order of the table | Not built. The order is that of PostgreSQL's plan, so it would be one more guess |
| **Refuse an `UPDATE` in which versions of two rows share a key** | Chosen. Without such a pair every order succeeds, and with a duplicate at the end every order fails. It costs one more grouping for each key, and `SET id = id - 1` |
| Keep a collation's oid with each column | Not built. It changes every stored definition |
| **Depend on every twin** | Chosen, one line. The table is refused when any of them is dropped |
| Refuse `WITH HOLD` | psycopg's `withhold` and ODBC send it |
| Compute the cursor into memory | Large exports are read that way |
| Compute it at `COMMIT` to see whether it fails, and again to read it | Twice the work, and a volatile function may fail only once |
| **Compute it into a spill file** | Chosen. `COMMIT` takes the cursor's time, as in PostgreSQL |

The row store prints its own values, and at `COMMIT` nobody knows whether the first `FETCH` will want text or binary. It is asked for the cursor's declared form, and asked again if the first rows are wanted in another.
Since the client has had no row by then, the row store can also take over from the engine however late that fails.

A cursor that reads a setting which has changed was refused at its first `FETCH`. Now its `COMMIT` is, since that might have failed in PostgreSQL.

**Tests.** `query/held_cursor_is_computed_at_commit` and the two bugs' own scripts, which all fail at e56d42f9. `query/twin_collation_is_taken_for_the_own` demanded that the table outlive a twin's drop, and now takes 0A000 too.

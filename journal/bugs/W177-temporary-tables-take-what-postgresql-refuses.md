# W177: four statements on temporary tables end otherwise than in PostgreSQL

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** `UPDATE w SET id = id + 1` on a key succeeds, where PostgreSQL gives 23505. `CREATE UNIQUE INDEX IF NOT EXISTS` under a name that exists adds a key, and good rows are then refused. A default that is no value of its type is taken. `COMMIT` succeeds, and keeps its tables, though a held cursor would fail.

**Cause.** Keys are checked once, at the end (`keep`, `query/src/session/changes.rs`). The name of an index and `IF NOT EXISTS` are not read (`index`, `sql/src/temporary/mod.rs`). A default is first bound when it is used. A held cursor is computed lazily (`hold`, `session/rows.rs`).

**Fix.** A table keeps the names that its indexes were given, and a literal default is read when the table is made.

**Test.** `tests/bugs/drivers/temporary_table_forgets_an_indexs_name.sh`, which fails at 0d2f2c1.

**The other two** stayed open at first, for the cost of their fixes. They are mended by [270](../270-temporary-tables-refuse-what-goes-by-a-guess.md): an `UPDATE` that passes a key on is refused, and a held cursor is computed into a file at `COMMIT`.
The tests are `query/temporary_table_takes_what_postgresql_refuses` and `query/held_cursor_is_computed_at_commit` in tests/regress.

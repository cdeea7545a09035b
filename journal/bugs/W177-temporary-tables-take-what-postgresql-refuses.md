# W177: four statements on temporary tables end otherwise than in PostgreSQL

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** `UPDATE w SET id = id + 1` on a key succeeds, where PostgreSQL gives 23505. `CREATE UNIQUE INDEX IF NOT EXISTS` under a name that exists adds a key, and good rows are then refused. A default that is no value of its type is taken. `COMMIT` succeeds, and keeps its tables, though a held cursor would fail.

**Cause.** Keys are checked once, at the end (`keep`, `query/src/session/changes.rs`). The name of an index and `IF NOT EXISTS` are not read (`index`, `sql/src/temporary/mod.rs`). A default is first bound when it is used. A held cursor is computed lazily (`hold`, `session/rows.rs`).

**Fix.** A table keeps the names that its indexes were given, and a literal default is read when the table is made.

**Test.** `tests/bugs/drivers/temporary_table_forgets_an_indexs_name.sh`, which fails at 0d2f2c1.

**Open** for the other two, with `tests/bugs/drivers/temporary_table_takes_what_postgresql_refuses.sh`. Neither was built.

- Whether PostgreSQL meets the duplicate depends on the order in which its plan takes the rows. Refusing every update whose new key is another row's old one would refuse `SET id = id - 1`, which PostgreSQL usually allows.
- Computing a held cursor at `COMMIT` would keep all its rows in the node's memory, and large exports are read that way. Its error comes at the `FETCH`.

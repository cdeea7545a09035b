# W184: A temporary table does not keep the names of its constraints' indexes

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

After `CONSTRAINT k UNIQUE (a)` or a primary key, `CREATE UNIQUE INDEX IF NOT EXISTS k` (or `work_pkey`) `ON work (b)` adds a key that PostgreSQL skips, so an insert gets a false 23505. A column may also be named `xmin`, where PostgreSQL gives 42701. Small; other samples of W177.

**Cause.** `Shape::indexes` (`crates/olap/sql/src/temporary/shape.rs`) is filled only by `CREATE INDEX`.

**Fix.** A table keeps the names of all its indexes and sequences. Those that were not written are chosen as PostgreSQL chooses them (`temporary/naming.rs`): shortened to 63 bytes, numbered if taken,
with the primary key first and keys that are alike merged. A system column's name gets 42701.

**Test.** `tests/bugs/prepared/temporary_table_forgets_a_keys_name.sh`. 0d2f2c1 has the bug too. On 2422e60 the script's control already fails.
`prepared/temporary_table_names_its_parts.sh` tries each name that PostgreSQL has given, and fails at 2fa8cb02.

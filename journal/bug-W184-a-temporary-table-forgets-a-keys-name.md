# W184: A temporary table does not keep the names of its constraints' indexes

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

After `CONSTRAINT k UNIQUE (a)` or a primary key, `CREATE UNIQUE INDEX IF NOT EXISTS k` (or `work_pkey`) `ON work (b)` adds a key that PostgreSQL skips, so an insert gets a false 23505. A column may also be named `xmin`, where PostgreSQL gives 42701. Small; other samples of W177.

**Cause.** `Shape::indexes` (`crates/olap/sql/src/temporary/shape.rs`) is filled only by `CREATE INDEX`.

**Open,** and not tried.

**Test.** `tests/bugs/prepared/temporary_table_forgets_a_keys_name.sh`. 0d2f2c1 has the bug too. On 2422e60 the script's control already fails.

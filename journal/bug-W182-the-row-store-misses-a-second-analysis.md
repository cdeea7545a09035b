# W182: A prepared statement that only the row store runs keeps its first zone after PostgreSQL has analysed it anew

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

Prepared under UTC. `SET TIME ZONE 'Asia/Tokyo'`, the first temporary table or another path, and a run, which is refused though PostgreSQL reads it anew. Back in UTC it counts 21 rows, and PostgreSQL 30. A prepared `INSERT ... SELECT` into a temporary table does the same after a `TRUNCATE`. Another sample of W178.

**Cause.** `known_zone` (`crates/olap/sql/src/prepared.rs`) ignores the path, and `confirm` is never reached if binding fails (`query.rs`).

**Open,** and not tried. Such a statement would have to note the path at each run, as a staged change does.

**Test.** `tests/bugs/prepared/row_store_misses_a_second_analysis.sh`. 0d2f2c1 has the bug too. 2422e60 shows it too.

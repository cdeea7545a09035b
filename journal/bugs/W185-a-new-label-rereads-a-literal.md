# W185: A new label of an enum makes a prepared statement read its literals in the new time zone

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

Prepared under UTC with `at >= '2024-01-01'`. After `SET TIME ZONE 'Asia/Tokyo'` and `ALTER TYPE mood ADD VALUE` on the primary, analysts count 30 rows and PostgreSQL 21. `ADD ATTRIBUTE` to a column's composite does the same. Only the case ROWS=1 is a regression: there the engine binds the query and leaves it to the row store, and 0d2f2c1 refused it. ROWS=0, in the engine, is wrong on 0d2f2c1 too.

**Cause.** `confirm` (`crates/olap/sql/src/prepared.rs`) compares the tables by pointer, so it takes a changed type for a changed table. Since 1d220fc4 the row store goes by that analysis.

**Fix,** for the row store. It compares with the first zone again, and with the last analysis's only if the first is the present one (`prepared/new_label_rereads_a_literal_in_the_row_store`).

**Fix,** for both. [W182](W182-the-row-store-misses-a-second-analysis.md)'s rule replaces that. A table that has only become another object may or may not have been analysed, so both zones count, and the statement is refused.

**Test.** `tests/bugs/prepared/new_label_rereads_a_prepared_literal.sh`. ROWS=1 passes on 0d2f2c1. 2422e60 shows only ROWS=0.

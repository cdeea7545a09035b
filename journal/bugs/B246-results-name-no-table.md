# B246: an analyst's result does not say which table and column it comes from

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it shows.** RowDescription has 0 for both. JDBC's `getTableName` and `getBaseColumnName` are empty, `isNullable` is unknown, `isAutoIncrement` is false, and `getColumnTypeName` is `int4` for `serial`. No page lists the difference.

**Cause.** `sql::Field` has no origin, so `row_description` (`query/src/protocol/backend.rs`) has none to send.

**Open.** No fix was tried. The binder would have to carry each column's origin through subqueries and views, by PostgreSQL's rules.

**Test.** `tests/bugs/drivers/result_does_not_name_its_tables.sh`.

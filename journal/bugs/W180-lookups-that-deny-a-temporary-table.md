# W180: three lookups by name say that a temporary table does not exist

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** JDBC's `getTables` with an escaped underscore (`LIKE 'my\_work'`) and `pg_type.typname` give no row, and `'my_work'::regclass` fails with 42P01.

**Cause.** `is_name_of_temporary` and `search_for_temporaries` in `shim/c/visitors.c` miss an escaped pattern and `pg_type`, and `regclassin` fails before the planner is reached.

**Fix.** A name is also sought with a pattern's escapes taken out, and `pg_type` counts as `pg_class` does. Both casts to `regclass` check it as `to_regclass` does. All of these are refused.
A name with a lasting schema means no temporary table, and passes.

**Test.** `tests/bugs/drivers/catalogs_deny_a_temporary_table_by_name.sh`.

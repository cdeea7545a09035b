# B245: statements that write no lasting table fail with 25006

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it shows.** `SELECT … INTO TEMP … UNION ALL`, `CREATE TEMP TABLE AS EXECUTE`, `CREATE TABLE` with `pg_temp` first in the path, and an `INSERT` into a table that does not exist (42P01 in PostgreSQL).

**Cause.** `Creation::of` (`sql/src/temporary/create.rs`) does not look for `INTO` in the first branch, and knows neither `EXECUTE` nor the path. `targets` (`query/src/session/changes.rs`) gives 25006 for any name that is no temporary table.

**Open.** No fix was tried. Each is a refusal, under a misleading code.

**Test.** `tests/bugs/drivers/temporary_tables_get_a_false_25006.sh`.

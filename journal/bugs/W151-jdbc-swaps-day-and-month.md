# W151: JDBC's writers swapped day and month in a copy

**Found by** independent testing of the fix of W144, which missed it.

**How it showed.** pgJDBC stored `01/02/2020` as 1 February at the source, and as 2 January in the copy.

**Cause.** A login or role that gives only a style takes the order from the server, and never from the database, where `import` had stored it.

**Fix.** The cluster itself must have the source's order. `import` sets it if all the cluster's databases are empty, and otherwise fails with the statement to run. Making logins go by the database's order would differ from PostgreSQL.

**Cost.** Sources with different orders cannot share a cluster. The setting stays if the import fails.

**Test.** `tests/bugs/moves/import_swaps_day_and_month_for_jdbc.sh`.

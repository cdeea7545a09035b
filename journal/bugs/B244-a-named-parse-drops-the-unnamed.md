# B244: on the analytic endpoint, preparing a named statement drops the unnamed one

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** With libpq: `PQprepare("")`, `PQprepare("other")`, and then `PQexecPrepared("")` fails with 26000. PostgreSQL runs it.

**Cause.** `parse` (`query/src/session/extended.rs`) removes the unnamed statement whatever the name is.

**Fix.** Only another unnamed one drops it.

**Test.** `tests/bugs/drivers/named_statement_drops_the_unnamed_one.sh`, which fails at 0d2f2c1.

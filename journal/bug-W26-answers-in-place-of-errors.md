# W26: answers where PostgreSQL has an error, and three documented differences

**How it showed.** tests/bugs/sql/missing_errors.sql and documented_differences.sql. In one case a parameter was cut short where PostgreSQL gives 22001.

**Cause.** The binder lacked those checks, and a query on the catalogs was given only six of the session's settings.

**Fix.** Each of the 22 statements gets PostgreSQL's error or 0A000. A query on the catalogs also gets the settings that users make up,
`application_name` and `statement_timeout`.

**Still open.** `array_agg` of a domain's values is described as an array of the base type. The values are right. Expressions do not keep their domains, and
the catalog of a cut lacks the oid of a domain's array type, so a fix changes both. Refusing whatever may be of a domain, as `pg_typeof` does, would refuse
`array_agg` of any integer once one domain of integers exists. Refusing only a domain's own column would refuse an everyday `array_agg(email)`
whose values are right. No fix was built. `sql/array_of_a_domain_has_another_type.sh` shows it, also for `ARRAY[...]` and `ARRAY(SELECT ...)`.

**Test.** `analytic/statements`: `corners_of_sql_get_postgresqls_answer_or_are_refused`, and `copy_of_a_table_has_postgresqls_columns`.

**Cost.** None measured.

**Checked independently.** The change was read, and its tests and scripts were run. No new cases were tried.

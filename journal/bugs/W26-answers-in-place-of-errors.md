# W26: answers where PostgreSQL has an error, and three documented differences

**How it showed.** tests/bugs/sql/missing_errors.sql and documented_differences.sql. In one case a parameter was cut short where PostgreSQL gives 22001.

**Cause.** The binder lacked those checks, and a query on the catalogs was given only six of the session's settings.

**Fix.** Each of the 22 statements gets PostgreSQL's error or 0A000. A query on the catalogs also gets the settings that users make up,
`application_name` and `statement_timeout`.

**Arrays of a domain.** `array_agg`, `ARRAY[...]` and `ARRAY(SELECT ...)` of a domain's values were described as arrays of the base type. Expressions did not keep
their domains, and the catalog lacked a domain's array type. Now an expression has a domain where PostgreSQL's has one (`sql/src/bind/domain.rs`): a new operator
drops it unless it is told otherwise. In binary such an array names the domain. A constant that becomes one is checked against it. `pg_typeof` goes by the same.
`analytic/statements`: `an_array_of_a_domains_values_has_postgresqls_type` compares the types and bytes of 120 queries.

That takes the new format of [S6](S6-analytic-reads-what-is-denied.md). Rare cases that were answered are now refused (docs/sql.md), and so is such an array
when it is read at the very position of an older version's cut. `array_agg(email) = ARRAY['x']` now fails, as it does on PostgreSQL.

**Test.** `analytic/statements`: `corners_of_sql_get_postgresqls_answer_or_are_refused`, and `copy_of_a_table_has_postgresqls_columns`.

**Cost.** None measured.

**Checked independently.** The first change was read, and its tests and scripts were run. No new cases were tried.

**Checked independently, again.** 700 queries over 18 domains. `NULLIF` dropped a domain over a composite, and comparisons, `min` and `max` of a domain over an enum were answered where
PostgreSQL has no such operator. Both are mended and in `domains.sql`, and held in another's 480 expressions over such types.
Modifiers in a result's description are [W35](W35-type-modifiers-of-results.md).
`catalog_definitions.sql` asks for PostgreSQL's answer where it asked for a refusal, which is as strict.

**The generated comparison's correction (051a9bb, [U11](U11-lenient-checks.md)), checked independently,** by reading. For rows it is as strict, and no seed, workload or number changed.
For errors it is stricter than at a6a0212, which excused every 0A000 of PostgreSQL's and any two codes of bad values. **It is less strict than just before,** in two ways.

- The four messages were a failure if we gave rows or an error of class 22. Now they take a bounded excuse. There the test was wrong: docs/sql.md promised at a6a0212 too that neither
  the order of errors is fixed, nor whether an unneeded value is computed. But a rare miss of one of these four errors would now pass.
- A query for which one row gives our code counts as the same error, with no bound. The bound of 60 in 100,000 was set for all that fail differently, and now holds only for the rest: 16 of 72 in that run.
  Only the code is compared, and tables that are cut down to one row or none can give an error that the whole ones do not.

To be as strict, the cleared queries need a bound of their own, and the four errors fixed cases. Neither was done, so the correction was undone, and the test again fails on those seeds.

**Checked independently, through a driver.** Parameters and binary results showed [W38](W38-fields-domains-in-binary.md) and [W39](W39-a-parameter-of-a-domain.md).

# W66: grouping by a deferrable key

**Found** by independent testing.

**How it showed.** With `id int PRIMARY KEY DEFERRABLE`, the analytic endpoint answered `SELECT v FROM t GROUP BY id`, where PostgreSQL gives 42803.
Such a key can have duplicates, and one group then came out as several rows.

**Cause.** `pg_index.indimmediate` was not read, so any primary key determined the other columns.

**Fix.** A deferrable index counts as neither unique nor primary. No stored format changes.

**Test.** `analytic/statements`: `a_deferrable_key_does_not_determine_the_other_columns`.

# B63: an array's flag for nulls differs in binary

**How it showed.** In the comparisons for [W38](W38-fields-domains-in-binary.md). `('{1,NULL}'::int[])[1:1]` has the flag set in PostgreSQL's binary form, and not in ours. So has a stored array whose null was updated.
docs/sql.md listed it among what varies with PostgreSQL's plan. It does not, and binary forms are promised, so that line is gone.

**Cause.** PostgreSQL sends whether the array has a bitmap of nulls. We send whether it has a null. The elements are the same.

**Open.** `sql/slice_lacks_its_flag_for_nulls`. A stored array is an Iceberg list, which cannot say that it had a bitmap, so a fix takes a new format. It was not attempted.

**Why the row store does not answer.** Any stored array may have the bitmap, so every binary result with an array would go there: on one core, four at a time, for each user of asyncpg or pgx.
No element differs, and PostgreSQL's own reader ignores the flag. So it stays open.

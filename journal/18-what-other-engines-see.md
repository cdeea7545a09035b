# What other engines see

**The problem.** The same files must give query nodes PostgreSQL's exact values, and give engines that know only Iceberg
something true.

**Writing the metadata.** The `iceberg` crate was the plan. Its version 0.11 is built on Arrow 58 and we are on 59, so it
brings a second Arrow and Parquet: 243 crates in its tree, against 51 for `apache-avro`. We would have used two of its
writers. So the two Avro schemas are files in this repository, and the tests have DuckDB and pyiceberg read the result.

**Values that do not fit.**

- One overflow column for each column, rather than one for the row, so that `coalesce(c::text, c__overflow)` is the value. Every
  file has them, empty as a rule, because a writer must fix its schema before it has seen the rows. The table shows one only while
  it is used, so `SELECT *` on an ordinary table has PostgreSQL's columns.
- A `numeric` without a precision is a string. As a decimal of some fixed scale, every quotient would overflow, and another engine's
  `sum` would silently leave it out. A string makes the reader cast, and query nodes parse each value.
- Our statistics are taken before values overflow. Parquet's own would let `at > now()` skip a file whose only match is `infinity`.

**Schema changes.** A field's id is the column's number. Where old files would be misread, the table is written anew in the same cut.
The alternative, a snapshot that lags until a background rewrite is done, would have tables at different positions in one cut.
The price is that renaming an enum's label in a huge table holds up the cut, though not fresh queries.

A new column's default is Iceberg's `initial-default`. Both engines read that correctly for dates and timestamps too,
until the tests began to filter on such columns: pyiceberg 0.12 then silently drops the rows that have the default. Those defaults now cost a rewrite.

**Partitions.** At first only partitions were tables. That made a table with heirs quietly return fewer rows than PostgreSQL does
under its name. Sequence numbers are log positions, so they agree across tables, and a parent's snapshot can simply list its members'
manifests: two more objects, no rows. It works only while the members number their columns as the parent does; otherwise the catalog
refuses the parent.

**Only the current snapshot** is in a metadata file, so the file does not grow. The catalog reports the cut's position as its
`tidemark.lsn` even if the table last changed long before, since that older position may be outside retention and says nothing of
consistency with other tables.

**No credentials from the catalog.** Handing out the bucket's keys would save readers a line, and would turn a read-only token into the
right to overwrite the database.

# W23: COPY of a table had its generated columns

**How it showed.** `COPY t TO STDOUT` gave `1 2 7` where PostgreSQL gives `1 7`, so an export's fields were shifted.

**Cause.** It was run as `SELECT *`.

**Fix.** The columns are chosen by COPY's own rules, and what is not a table is rejected. The catalog of a cut does not say which columns
are generated, so the system catalogs are asked at the statement's position.

**Test.** `analytic/statements`: `copy_of_a_table_has_postgresqls_columns`, which fails on a6a0212.

**Cost.** `COPY` of a table needs the pageservers, and may wait for the catalogs' server to start. `COPY (SELECT ...)` does not. No format changed.

**Checked independently.** `COPY` of a system catalog ended the query node of a debug build: the made-up `SELECT` had two fields unset, on which
the code that writes it back as SQL asserts. That is mended, and in the test. A partition, a parent and a child with inherited generated columns, quoted names,
a list of columns and a materialized view were as on PostgreSQL. `COPY pg_views` gave the rows, where PostgreSQL rejects a view.
The system's views are now rejected with 42809 too, which the test has.

**Checked independently, again.** Nine forms of `COPY`, one after a generated column was added, gave PostgreSQL's rows or an error, but for [W38](W38-fields-domains-in-binary.md).

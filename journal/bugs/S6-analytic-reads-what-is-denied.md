# S6: the analytic endpoint showed what PostgreSQL denies

**How it showed.** With a grant on one column, `tableoid` gave away a partition's key. At an old position a view showed a partition
that had been detached or dropped since.

**Cause.** `tableoid` is no column of a scan, where privileges are checked. A partition that its parent no longer covers was checked
against the rights of the view's owner.

**Fix.** `tableoid` takes the privilege on the table. Such a partition takes the reader's own.

**Test.** `analytic/access`: `a_partition_shows_neither_by_its_oid_nor_through_an_old_view`.

**Built-in functions and `pg_stat_activity`.** Revoked privileges on them were ignored, since the catalog did not carry them. Each database now has
the grants of those that are not everybody's (`rows/src/catalog/builtins.rs`). Calls, operators, casts and the columns of `pg_stat_activity` are checked
against today's, at any position, and so is a query on the catalogs at an old one. `analytic/access`:
`what_is_revoked_of_postgresqls_own_functions_and_views_is_denied` compares 20 queries with PostgreSQL after each of seven changes.
Connection limits are U5.

**Cost.** The lake's records have format 4 and the feed has version 5, so query nodes and pageservers of the two versions do not work together during an upgrade.
Older cuts are read. Changes alone would never bring what they lack, so whoever starts from one asks for the whole catalog. Until then a query node
refuses calls and operators to all but superusers (57P03). A role that lacks one signature of a name is also denied calls of the others that need an implicit cast.

**Built-ins, checked independently.** 39 functions were revoked in turn, and reached by calls, syntax, casts, views, domains and prepared statements. `NOT BETWEEN` was answered without
the right to `<`, and `pg_catalog.md5` without `USAGE` of that schema. A comparison of rows asked for the operator's right, and a query on the catalogs for `SELECT` on `pg_proc`, which PostgreSQL does not.

**Those four.** Syntax now takes the right to the operators that PostgreSQL would call, and none to those that only stand in for them: so also `NOT IN`, `<> ALL` and a `jsonb` subscript.
A query that names `pg_catalog`, as `integer` and `EXTRACT` do, takes `USAGE` of it. One that does not no longer takes it to find a table. `analytic/access`: `syntax_takes_the_privileges_that_it_takes_on_postgresql`.
It costs a second lookup for each item of a `NOT IN`.

**Those four, checked independently.** 46 pieces of syntax after each of 14 revocations got PostgreSQL's outcome or a refusal, but for one: `GROUP BY` is answered without the right to `int4eq`.

**Grouping.** `GROUP BY`, `DISTINCT`, set operations, recursive `UNION`, windows' keys, `WITH TIES`, `dense_rank` as an aggregate and `DISTINCT` of several arguments now take the right to their keys' `=`.
As on PostgreSQL, `count(DISTINCT n)` takes none, nor does a column that is grouped beside its table's primary key. Two more of the kind were found by reading, and mended: the rights to `citext`'s functions were
ignored, and so were those to operators and casts in a query on the catalogs at an earlier position. `analytic/access`: `grouping_takes_the_right_to_the_equality_that_it_takes_on_postgresql` compares 46 queries after each of six revocations, and fails without the fix.

**Its cost.** We deny also where PostgreSQL's plan drops the grouping, and more than it does on the catalogs at an earlier position (docs/security.md). No format changes, so a cut of an earlier version may lack `citext`'s rights
until one of those functions, or of PostgreSQL's own, next changes.
Checked independently, for wrong denials only: a few groupings, `DISTINCT`s and unions by a role that had lost no right ended as before. The rest was read only.

**An older cut's rights.** A node that stood exactly at such a cut went by it. Since [W148](W148-a-views-row-shifts-its-fields.md) no statement or login goes by an earlier release's catalog. No script shows that for `citext` itself.

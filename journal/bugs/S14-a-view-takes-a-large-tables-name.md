# S14: a view that took a large table's name ran its owner's code at the source

**How it showed.** In the check of [S13](S13-an-index-made-during-an-import.md). While the first piece of a table of 139 MB was copied, its owner swapped two schemas. The name then meant a view with a column
called `ctid`, whose type was a range over a domain. That domain's check ran as the source's superuser. It did so with a6a0212 too.

**Cause.** The next piece is chosen by `ctid >= '(8500,0)'`. A literal without a type takes the column's, and this one is also a range. It is read, and its bounds are checked, when the temporary view is
parsed: before the look at that view's table, and outside the owner's function.

**Fix.** The literal is a `tid`. The query has no other literal, and parsing calls no cast or operator.

**Test.** `operating/importing`: `a_view_that_takes_a_large_tables_name_runs_nothing_at_the_source`, which failed before.

**Cost.** None.

**Checked independently.** It held. Between two pieces, the name passed to a view whose `ctid` was a domain, to one whose `ctid` had an implicit cast, to two over the table itself, and to a partitioned table with a function in its key.
Each import failed, left nothing, and ran no code as the superuser. What `pg_dump` reads by name did not hold: [S15](S15-a-table-takes-a-sequences-name.md) and [S16](S16-a-table-takes-an-extensions-tables-name.md).

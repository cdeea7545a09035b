# S6: the analytic endpoint showed what PostgreSQL denies

**How it showed.** With a grant on one column, `tableoid` gave away a partition's key. At an old position a view showed a partition
that had been detached or dropped since.

**Cause.** `tableoid` is no column of a scan, where privileges are checked. A partition that its parent no longer covers was checked
against the rights of the view's owner.

**Fix.** `tableoid` takes the privilege on the table. Such a partition takes the reader's own.

**Test.** `analytic/access`: `a_partition_shows_neither_by_its_oid_nor_through_an_old_view`.

**Still open.** A revoked `EXECUTE` on a built-in function, a revoked `SELECT` on `pg_stat_activity`, and connection limits are not
applied. The catalog does not carry them; that takes a new format of cuts and of the feed.

**Cost.** None.

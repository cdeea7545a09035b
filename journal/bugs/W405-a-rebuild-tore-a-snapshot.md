# W405: a rebuild tore a replica's snapshot

**How it showed.** A `REPEATABLE READ` block on a replica missed rows that had been deleted after it began, once the primary had built an index or rewritten the table.

**Cause.** Those leave out the rows that the primary's own snapshots do not need, and log no conflict.

**Fix.** `c/rebuilds.c` refuses a table whose row in the catalogs, or that of an index, is newer than the snapshot. A concurrent `GRANT` on it has that effect too.

**Test.** `replicas/rebuild_tears_a_snapshot`.

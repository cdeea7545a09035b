# L9: `VACUUM FULL` of a catalog lost a table

**How it showed.** A migration had rolled back to a savepoint and was still open while `pg_class` was rewritten. The table was gone, with no error.

**Cause.** PostgreSQL's own. Its rewrite sets an updated row aside until it meets the newer version, and drops both if that is dead. It
knows better only if the update had failed before it looked, and the row itself is committed. `CLUSTER` of a catalog does the same, and so does
`CLUSTER` of an ordinary table in a transaction that has inserted a row and rolled back an update of it.

**Fix.** `shim/c/rewrites.c`. When the new heap is created, under the exclusive lock, the old one is scanned for updates that are in
progress or are of uncommitted rows. If one of those has been rolled back by the end of the copy, the rewrite fails with 55P03.
Refusing whenever any open transaction has a row in the catalog was not chosen: `vacuumdb --full` would fail beside any temporary table.
Nor was waiting, with a lock that keeps the other transaction from going on.

**Tests.** `refusals::a_rewrite_never_loses_a_row_whose_update_was_rolled_back`. The grammars of `exactness` rewrite catalogs beside
aborts and savepoints again, as they did before journal 24.

**Cost.** A catalog is read once more when it is rewritten (not measured), and the rewrite can fail and must then be run again.

**Checked independently.** Rewrites of `pg_proc`, `pg_authid`, `pg_attribute` and `pg_description`, by `VACUUM FULL` and some by `CLUSTER`, beside an open and beside a prepared
transaction that had rolled back a second update: each was refused, and worked afterwards. Eight ways to rewrite a user's table after savepoints, exception blocks and row locks kept the row.

**Checked independently, again.** Nine ways to `CLUSTER` after a rolled-back update, with a multixact, `MERGE`, `ON CONFLICT`, a function or a savepoint: seven were refused, and two kept the row.

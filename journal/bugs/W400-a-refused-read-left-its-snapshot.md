# W400: a refused read left its snapshot behind

**How it showed.** On a replica that was behind, the first read of a `REPEATABLE READ` block was refused. Retried from a savepoint, as psql's `ON_ERROR_ROLLBACK` and JDBC's autosave do,
it was answered without a commit that had been acknowledged before the block.

**Cause.** PostgreSQL takes a block's snapshot before any hook can refuse the statement, and a rollback to a savepoint keeps it.

**Fix.** `c/freshness.c` notes whether the request that took a block's snapshot had the latest commits. If not, the block's reads at `latest` fail with 40001.

**Test.** `replicas/refused_read_leaves_its_snapshot`.

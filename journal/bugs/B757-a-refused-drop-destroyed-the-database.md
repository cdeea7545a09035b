# B757: a `DROP DATABASE` that got 53100 had destroyed the database

**Found by** independent testing of the known issues.

**How it showed.** The statement waited for a lock while the safekeepers filled, and then failed. The database was still listed, and nobody could connect to it again.

**Cause.** The refusal came at the commit, after the database had been marked invalid and its files removed.

**Fix.** A statement that an error would leave half done is refused before it begins, or not at all. That also covers `DROP INDEX CONCURRENTLY`, which left its index unusable, `DETACH PARTITION CONCURRENTLY` and `CREATE DATABASE`.

The report proposed to spare commits with `XACT_FLAGS_NEEDIMMEDIATECOMMIT`. That flag is gone in the later transactions of a concurrent statement, it is set for a large `VACUUM` or `REINDEX` too, and an interrupt could still have refused the drop.

A transaction that wrote through `postgres_fdw` can still be refused after the other server has committed, as after any failure of a local commit.

**Tests.** `log/refused_drop_database_has_destroyed_it`, and `log/only_reads_log_without_room` for the two concurrent statements.

**Cost.** These statements log a few kB of the reserve.

# B841: DuckDB 1.5's transaction fails once a table's last overflow is deleted (open)

**Found** while mending [B775](B775-plain-writes-and-row-ids.md).

**How it shows.** A transaction gets `begin-again` for a table whose only infinite date was deleted since it began.
Independent testing found two more: an `UPDATE` that rounds a recent quotient does the same, and a first `infinity` renames its column for a transaction whose position has none.

**Cause.** 1.5 takes the schema from the catalog's answer, which is for the latest position. That has the column under its own name, with no field for the value that the transaction's position has.

**Weighed, and not built.** The answer could keep the overflow for as long as any of the client's transactions may need it. But the column's own name would then fail for ten minutes after the row is gone. 2.0.0 takes the schema from its transaction's own file.

**Test.** `lake/duckdb_fails_once_an_overflow_is_deleted.sh` and `lake/duckdb_transaction_fails_beside_an_update.sh`, which are expected to fail.

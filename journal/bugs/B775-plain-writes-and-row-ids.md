# B775: a plain INSERT failed DuckDB's transaction, and row ids repeated

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** A transaction got 409 for a table into which `10 / 3.0` or a first `infinity` had been inserted since it began. And `count(DISTINCT _row_id)` was less than the rows of a parent, or of a table with a tail.

**Cause.** The schema came from the values at the latest position, and had to equal that of the transaction's. Row ids were in the manifests, where each made file and each partition began at 0.

**Fix.** The path names what the reader was told, and the list is made for that schema if the rows fit it. DuckDB 2.0.0 takes the schema from its transaction's own file.
Manifests have no row ids, and the manifest list gives each manifest a range, as the specification's inheritance has it. So a partition's manifest serves its parent too.

**Cost.** The bucket's row ids now change with each snapshot, where they changed with compaction.

**Left.** The opposite change, in DuckDB 1.5: [B841](B841-an-overflow-that-is-deleted.md).

**Tests.** `lake/duckdb_fails_beside_plain_writes.sh` and `lake/row_ids_repeat.sh`.

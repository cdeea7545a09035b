# Where the documents contradicted each other about the columnar view

The numbers are those at the end of [PROMISES.md](../tests/promises/PROMISES.md) as it was at 2422e60. Each stronger promise was tried on a cluster.

**3. A query waits only for its own tables.** True of tables' pages. With emptied pageservers on 64 MB and a stalled store, a change to a cold page made its table wait and fail.
Another table's `latest` took 77 to 153 ms throughout, also after seven kinds of DDL. It is not true of the catalogs, which every step needs: large writes to them hold up everybody,
and so would a cold page of theirs, which that trial did not meet. That is [U6](bugs/U6-catalogs.md), which is open.

**7. Every position within retention can be read.** True since [U9](bugs/U9-positions-that-could-not-be-read.md), for a dropped database and for a lost file, and limits.md says so.
What remains is who may read, and bytes that exist nowhere.

**8. `checkpoint` returns once all is published.** It was false, and is mended: [B25](bugs/B25-checkpoint-succeeds-without-a-table.md).

**9. A cut is atomic across tables.** A cut is published whole or not at all, and tables with one `tidemark.lsn` are consistent. But on a slow store another engine found a
transaction's row in one table and none of its rows in another, which was held back. That is mended: [B26](bugs/B26-half-a-transaction-in-a-cut.md).

**10. `available` does not wait.** True of a session's first statement, and in an outage: 6 ms without a majority. It is false for a table that is behind at a position which the session has read. That is
[B27](bugs/B27-available-waits-for-a-table.md), which is open. An ordinary role's *login* is refused after 5 s without a majority, which is what S9 requires.

**12. Outside readers see the same rows.** True since W18 and W19, and limits.md no longer says otherwise. DuckDB's `max` and `>` found NaN, and so did pyiceberg's `IS NAN`.
A filter on a date column with an infinity failed for the column's name. pyiceberg's `>` does not hold for NaN, which is its own rule and not a missing row.

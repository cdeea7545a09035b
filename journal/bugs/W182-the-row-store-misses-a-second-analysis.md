# W182: A prepared statement that only the row store runs keeps its first zone after PostgreSQL has analysed it anew

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

Prepared under UTC. `SET TIME ZONE 'Asia/Tokyo'`, the first temporary table or another path, and a run, which is refused though PostgreSQL reads it anew. Back in UTC it counts 21 rows, and PostgreSQL 30. A prepared `INSERT ... SELECT` into a temporary table does the same after a `TRUNCATE`. Another sample of W178.

**Cause.** `known_zone` (`crates/olap/sql/src/prepared.rs`) ignores the path, and `confirm` is never reached if binding fails (`query.rs`).

**Fix.** One rule takes the place of the first zone, the last known zone and the staged change's zone. A statement keeps every zone that it *may* have been analysed in, and is answered only if all read its literals alike.
Before each binding it compares the path, and a revision of each relation that it was seen to read (`crates/olap/query/src/tables/revisions.rs`).

| Change | Zones |
|---|---|
| Surely has PostgreSQL analyse it: other schemas on the path, a table's new file, columns or indexes | Only the present one |
| Any other change of those relations. If the binder did not get to the end, of anything in the database | The present one is added |
| None | As they were |

Only the first list must be exact, and leaving something out of it costs a refusal.

**The same mistake elsewhere.** The engine took every change for a sure one. PostgreSQL keeps its reading after an `ANALYZE` that finds nothing new, a `CREATE INDEX IF NOT EXISTS` that is skipped,
and a second `TRUNCATE` in one transaction. It reads anew after a `TRUNCATE` that is rolled back, and when only `pg_temp` moves in the path.
The first guess at that last lead was a path that repeats a schema, which was right already. Of 224 pairs of paths, 16 gave other rows than PostgreSQL before the fix, all for `pg_temp`, and none does now. See also [W185](W185-a-new-label-rereads-a-literal.md).

**Weighed, and not built.** Counting the zone of every run, with no revisions at all. One refused run in Tokyo would then close the statement in UTC too, where PostgreSQL's answer is known.

**Cost.** A statement with a literal that two such zones read otherwise is refused in both, until a sure change. The row store now answers after a sure change, where it used to refuse.
An `ANALYZE` on the primary is still unseen. What analysts get then is read in the present zone, as PostgreSQL reads it after the next `ANALYZE`.

**Test.** `tests/bugs/prepared/row_store_misses_a_second_analysis.sh`. 0d2f2c1 has the bug too. 2422e60 shows it too.
`prepared/literal_is_reread_after_a_needless_change.sh` has the other cases, and fails at 2fa8cb02.

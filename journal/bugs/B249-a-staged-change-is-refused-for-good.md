# B249: A prepared change of a temporary table is refused for good in a new time zone, though its table was emptied or made anew

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

Loop `SET TIME ZONE; TRUNCATE work; INSERT INTO work SELECT to_tsvector(w), '2024-01-01' FROM t` through psycopg's defaults: once it is prepared, each other zone gets 0A000. So it does after `ANALYZE` or `DROP` and `CREATE`, for `UPDATE`, and for `'today'`. PostgreSQL reads the literal anew there. A prepared `DECLARE` or `CREATE TEMP TABLE AS` with `'today'` is newly refused after a change of zone too.

**Cause.** 08d7e508. `crates/olap/sql/src/query.rs`: the lender's `known_zone` is never renewed, since `confirm` is not called for a statement that the engine refuses.

**Fix.** Without an analysis, the statement notes its table's version and the path at each run, and reads its literals anew once either has changed. `'today'` in a prepared `DECLARE` or `CREATE TABLE AS` is refused as in a query.

**Test.** `tests/bugs/prepared/prepared_change_is_refused_for_good_in_a_new_zone.sh`. It passes on 0d2f2c1. On 2422e60 the script's control already fails.

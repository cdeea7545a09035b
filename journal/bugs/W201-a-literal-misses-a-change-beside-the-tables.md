# W201: A prepared statement keeps its first zone after a change of a schema or a function

**Found by** independent testing of the fixes to prepared statements. Another sample of W182. 2fa8cb02 and 2422e60 have it too.

`PREPARE p AS SELECT one(), '2024-01-01'::timestamptz` under UTC, then `SET TIME ZONE 'Asia/Tokyo'`. After any `CREATE SCHEMA` or grant on a schema, or once `one()` is replaced, PostgreSQL reads the literal anew, and analysts get the old instant.
With a table, the run in Tokyo is refused, and back in UTC analysts count 21 rows and PostgreSQL 30.

**Cause.** `LastAnalysis::next` (`crates/olap/sql/src/prepared.rs:95`, and line 129) watches only the relations of a statement that was bound to its end. PostgreSQL's cache of plans also goes by schemas, operators, and the functions and domains that a statement uses.

**Fix.** [Any run may be an analysis](../265-a-kept-literal-is-proven-or-refused.md), so a statement is refused unless all its runs read it alike. Watching schemas and functions would not have done:
two of the script's changes leave the definitions as they were. The script's control changed the zone and nothing else. That is now refused, so the control stays in one zone, and the old one is a case.

**Test.** `tests/bugs/overloads/literal_misses_a_change_beside_the_tables.sh`.

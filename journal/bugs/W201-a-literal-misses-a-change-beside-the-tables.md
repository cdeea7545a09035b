# W201: A prepared statement keeps its first zone after a change of a schema or a function

**Found by** independent testing of the fixes to prepared statements. Another sample of W182. 2fa8cb02 and 2422e60 have it too.

`PREPARE p AS SELECT one(), '2024-01-01'::timestamptz` under UTC, then `SET TIME ZONE 'Asia/Tokyo'`. After any `CREATE SCHEMA` or grant on a schema, or once `one()` is replaced, PostgreSQL reads the literal anew, and analysts get the old instant.
With a table, the run in Tokyo is refused, and back in UTC analysts count 21 rows and PostgreSQL 30.

**Cause.** `LastAnalysis::next` (`crates/olap/sql/src/prepared.rs:95`, and line 129) watches only the relations of a statement that was bound to its end. PostgreSQL's cache of plans also goes by schemas, operators, and the functions and domains that a statement uses.

**Open,** and nothing was built. Two of the script's changes leave the definitions as they were, and the engine sees only definitions, so watching schemas and functions would not mend it.
Refusing each statement without a table whose literal now reads otherwise would mend the half that has no table, but those get PostgreSQL's answer today whenever nothing has changed.
What analysts get is PostgreSQL's answer without the change.

**Test.** `tests/bugs/overloads/literal_misses_a_change_beside_the_tables.sh`.

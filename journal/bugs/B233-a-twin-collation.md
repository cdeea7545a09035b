# B233: a like collation was taken for a column's own

**Found by** independent testing of the fix of W155 and B220, before any release had that.

**Cause.** A column has its collation's name and rules, and neither its schema nor its oid.

**Fix.** A prepared statement keeps every oid that it may mean. A temporary table depends on a collation only if there is one such, so it outlives the drop of one that has a twin.

**Test.** `tests/bugs/reports/twin_collation_is_taken_for_the_own.sh`, which fails at 2422ca2.

**Mended in full** by [270](../270-temporary-tables-refuse-what-goes-by-a-guess.md). That table kept a column which PostgreSQL would drop (`query/temporary_table_outlives_a_collation_with_a_twin`). It now depends on every twin again,
and is refused when one goes: a needless refusal is better than a wrong answer. Telling them apart takes the oid in each column's collation, which is part of every stored table's definition. That was not built.

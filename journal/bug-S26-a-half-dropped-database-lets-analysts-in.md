# S26: a half-dropped database let analysts in

**Found by** independent testing of DDL.

**How it showed.** A database was closed by `CONNECTION LIMIT 0`, and its `DROP DATABASE` was cancelled. Analysts could then log in to it.

**Cause.** PostgreSQL marks it by a limit of -2, and every negative limit was read as none.

**Fix.** Such a database allows no connections.

**What is left.** The mark is set with no commit, so it is seen only at the next change of a catalog in any database. Until then those who could log in before still can.
Counting that record as a change was dropped: catalogs' versions are a counter, on which replicas of two releases must agree.

**Test.** `tests/bugs/ddl/half_dropped_database_lets_analysts_in.sh`, which fails at d792f16.

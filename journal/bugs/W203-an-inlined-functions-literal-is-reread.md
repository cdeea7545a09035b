# W203: A prepared statement reads the literal of an inlined function anew at each run

**Found by** independent testing of the fixes to prepared statements. Small. 2fa8cb02 and 2422e60 have it too.

A SQL function's body is the string `SELECT '2024-01-01'::timestamptz`. A statement with `at >= opening()` is prepared and run under UTC. In Tokyo's zone PostgreSQL still counts 21 rows, and analysts 30. PostgreSQL's answer comes from its kept plan, so with parameters it may depend on which plan it takes.

**Cause,** by reading. A body is bound by a binder of its own, which has no `session_at_prepare` (`crates/olap/sql/src/bind/mod.rs:132`). No limit says so.

**Fix.** The statement [remembers the values](../265-a-kept-literal-is-proven-or-refused.md) of its functions' literals, and is refused once one has had two.

**Test.** `tests/bugs/overloads/literal_of_an_inlined_function_is_reread.sh`.

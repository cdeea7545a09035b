# W200: A prepared statement reads a literal in `ROW(...)::composite` anew at each run

**Found by** independent testing of the fixes to prepared statements.

Prepared under UTC with `mark >= ROW('2024-01-01', 0)::mark`. After `SET TIME ZONE 'Asia/Tokyo'`, and no DDL, analysts count 30 rows and PostgreSQL 21. After a change of `DateStyle`, day and month are exchanged. An enum's label there passes to another value with no refusal.
It is a regression where the engine binds the query and the row store runs it: 2fa8cb02 refused that. In the engine it is wrong on 2fa8cb02 and 2422e60 too.

**Cause.** `convert` (`crates/olap/sql/src/bind/coerce.rs:102`) hands a record to `cast::convert` whole, so its untyped literals never reach the arm that reads them in the earlier zone and sets `has_read_otherwise` (line 130).
Since W182's fix, `confirm` (`crates/olap/sql/src/prepared.rs:153`) then forgets the earlier zone, so the row store no longer reads the statement twice.

**Fix.** The untyped literals of a `ROW()` now take their fields' types, as its parameters did (`bind/row.rs`). They had been made text, and were cast as the query ran, which also read `'5'` for an `interval day` as seconds.
A first try in `convert` did nothing, since they were text by then. And a statement no longer forgets its earlier zones because the engine has read it alike in all:
that only saved work, and took away the row store's own check.

**Test.** `tests/bugs/overloads/literal_in_a_row_is_reread.sh`.

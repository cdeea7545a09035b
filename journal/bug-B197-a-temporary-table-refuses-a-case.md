# B197: a temporary table refuses a case

**Found by** independent testing of the fix of W128, which brought it.

**How it showed.** `CREATE TEMP TABLE AS` gets 42P18 for some plain `CASE` over a `varchar(n)` or `numeric(p,s)`.

**Cause, by reading.** `bind/assignment.rs` doubts conditions that no constant can settle.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/temporary_table_refuses_a_plain_case.sh`, expected to fail.

# S28: a removed member reads through a window

**Found by** independent testing of the fix of S21, which missed it.

**How it showed.** In the past, a view of one table that decides by a window or `HAVING` lets a removed member in.

**Cause, by reading.** `tables/loans.rs` and `loans.c` count only reads of tables, though one row can decide about others.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/removed_member_reads_on_through_a_window.sh`, expected to fail.

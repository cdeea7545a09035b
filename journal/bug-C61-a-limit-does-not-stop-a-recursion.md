# C61: a limit does not stop a recursion

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** `LIMIT` above a `UNION ALL` does not stop a recursion in a branch. 10 ms became 10 s or more.

**Cause, by reading.** The sort by branch is beneath the limit.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/limit_no_longer_stops_a_recursion_in_a_union.sh`, expected to fail.

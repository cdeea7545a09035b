# C61: a limit does not stop a recursion

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** `LIMIT` above a `UNION ALL` does not stop a recursion in a branch. 10 ms became 10 s or more.

**Cause, by reading.** The sort by branch is beneath the limit.

**Fix.** A plan that sorts by branch above a recursion with no end of its own is refused at once, so the row store answers. That is checked on the whole plan, and not at each `LIMIT`, since a cursor or a function's first row stops such a recursion too.

Under a `LIMIT`, the row store is also asked first for one that might end by itself. At first those were tried, which took over 4 s before the row store took over.

**Test.** `tests/bugs/again/limit_no_longer_stops_a_recursion_in_a_union.sh`, which fails at d792f16.

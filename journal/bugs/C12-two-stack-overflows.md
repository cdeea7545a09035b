# C12: two statements overflowed a query node's stack

**How it showed.** An array that a recursion nests ever deeper, and two prepared statements that `EXECUTE` each other, each ended the node.

**Cause.** Neither depth had a bound.

**Fix.** An array that is made of arrays has at most six dimensions, as in PostgreSQL (54000). A chain of `EXECUTE`s has at most 16 links (54001).

**Test.** `analytic/statements`: `statements_that_would_recurse_without_end_fail_by_themselves`, which fails on a6a0212.

**Cost.** None.

**Checked independently.** `ARRAY(SELECT ...)` of six dimensions, array literals of 7 and 100,000 levels, JSON that is 200,000 levels deep or is deepened by a recursion,
and a regular expression and a JSON path of 50,000 brackets each got an error, and the node lived.

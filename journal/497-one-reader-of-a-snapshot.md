# An offloaded statement's snapshot has one reader, and the latest fixes are checked independently

## The rest of W470

**Problem.** Offloaded rows are of a later moment than the statement's snapshot. [The first fix](bugs/W468-offload-stored-other-keys-and-moments.md) looked for stable functions in the `INSERT`'s tree.
Beside a writer, the earlier moment was also read by a partition's trigger, a check, a domain, an inlined function, one declared immutable, a generated column, `lo_get`, and an argument of `EXPLAIN ANALYZE EXECUTE`.

| Option | Verdict |
|---|---|
| Look in more places | The list has no end: indexes, partition keys, compiled functions |
| Give the statement a new snapshot once the rows have come | It would be a third moment |
| Compare snapshots by their contents | On a quiet server a volatile function's new one is equal, so it would be refused only there |
| Fail only if something has committed meanwhile | A statement would pass its tests, and fail under load |
| **Count the readers in the snapshot itself** (`c/moments.c`) | Built. The count is in a field that only dirty snapshots use. It goes into copies and ends with the snapshot, so nothing is reset after an error |

**The rule.** Every executor that has a table counts, and so do the five functions that go by the snapshot without one. With a second reader before the first row, the primary runs the query. A later one fails with 0A000.
The catalogs foretell triggers, checks, domains and users' functions, so that those get no error. What still gets one is a function that reads tables from a generated column, an index or a compiled function.

**Cost.** A target with a user's trigger, even a harmless one, is no longer offloaded. Keys, foreign keys, plain checks and serial defaults are. `primary/offload_mixes_two_moments` has both sides.

## Found in the others' fixes

| Id | What a client got | Cause, and fix |
|---|---|---|
| W496 | 878 rows of 1,000 from a hash index, under a replica's slow snapshot | A scan on the primary marks dead rows' entries, and a split drops those with no conflict. Scans now mark none in a hash index |
| L497 | `import` passed, and a function of an extension called the extension's `earth()` again, not the user's `miles.earth()` | For a version that nobody can install, definitions were compared without schemas and spaces. They are now compared whole |

**W496 passed three times first.** With many inserts or a full page something else is removed first, and an index that is built before `ANALYZE` has too many buckets to split.
Logging a conflict at each mark was not taken: it costs a record for each, and the horizon that the scan used is no longer known. The price is that a hash index keeps dead entries until a vacuum. That was not measured.

## Held, on 15 and 18

| What was tried | Result |
|---|---|
| Marks in B-tree, GiST and SP-GiST indexes, and then splits | Right, or 40001 |
| 44 more queries through offload: system columns, sequences, renamed columns under views, collations, whole rows | All equal. About 20 stayed on the primary |
| A replaced, a dropped and an unconstrained member of a version that nobody has (L83) | Refused |
| A new database with a dropped one's name and OID, by position and by time, warm, cold and after a restart (K18) | Its owner read nothing old |
| A cancelled `DROP DATABASE`, on three endpoints at three positions, and after a restart (S26) | No login |
| A file through nested functions, `file_fdw`, an alias of a built-in and a function with a parallel plan (K21) | Refused |
| A role's group and `SUPERUSER` withdrawn while a query node and a replica were paused (S25) | The statement took 66 s, and then neither answered |

**Left.** No failover was tried for S25, and no wraparound for K18. B467's rest stays: a conflict for a concurrent build of a TOAST index would cancel the whole database's queries to change one error's code,
and a check at a query's start would miss those that are running.

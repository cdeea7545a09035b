# W33: an index whose extension does not log missed rows

**How it showed.** With a model of such an index: 100 of 300 rows after an eviction, or after a handover.

**Cause.** A page is rebuilt from the log. A change that leaves its LSN alone cannot be told from a hint.

**Fix.** Creating an index or a table, unless temporary, fails with 0A000 if its access method has an extension's handler and is not
named in `tidemark.logging_access_methods` (by default `bloom, rum, hnsw, ivfflat`). A superuser can extend that. The check is where the
relation is created, so it holds for constraints, `LIKE`, partitions and a restored dump. An index that an earlier build let in is not looked for.

**Test.** `cache/extensions`, which is refused its careless index first, and then allows it and goes on as before.

**Cost.** Other extensions' types must be named before they are used.

**Checked independently.** Bloom's handler under another name was refused concurrently, on a materialized view, on a partitioned table, and by `LIKE` of a
temporary table. An ordinary role could not extend the list. Bloom itself and the heap under another name were let in. An index that was let in for one session can be
reindexed and truncated by others, but a change of its column's type is refused until the method is named for good.

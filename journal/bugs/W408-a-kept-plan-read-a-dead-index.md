# W408: a kept plan read a dead index

**How it showed.** In a block on a replica, a prepared statement went on with an index that was being dropped concurrently, and missed inserts. It also outlived a `REVOKE`.

**Cause.** A block that has its locks already takes no invalidations. A primary's concurrent drop waits for such a block, but not for a replica's.

**Fix.** A replica's backend takes them at each request.

**Test.** `replicas/kept_plan_reads_a_dead_index`.

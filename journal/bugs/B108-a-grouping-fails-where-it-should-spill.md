# B108: a grouping fails where it should spill

Found by independent testing. In 1 GB, a lone `count(DISTINCT)` or `DISTINCT` over a view of 50 branches and 5 million rows failed with 53200: five times in six.

There were three causes, and each hid the next.

| Change | Failures in six |
|---|---|
| DataFusion's second phase and its repartitioning hold far more than they declare, and cannot spill while they read their spills back. [Ours](../198-groupings-and-deals-of-our-own.md) replaced them | 1 |
| The pool now also refuses once the session really holds half of what there is, whatever was declared | 1 |
| **Totals had no bound.** They took theirs from the pool's limit, which it has never given. So each of 50 partitions could hold 64 MB. They now go by the free memory, and a grouping runs no more partitions at once than it has threads | 0 |

The second change was a wrong guess at the remaining failure. What gave it away was that only the *second* run of a query failed: that is when totals are first made.

# W141: a lateral union is sorted by branch

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** A lateral `UNION ALL` or `VALUES` comes branch by branch, and not with its outer row. A temporary table stores that order.

**Cause, by reading.** `bind/branch_order.rs` drops the outer side's keys, and keeps the branch's number.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/lateral_union_comes_branch_by_branch.sh`, expected to fail.

# W141: a lateral union is sorted by branch

**Found by** independent testing of the fix of W116, which brought it.

**How it showed.** A lateral `UNION ALL` or `VALUES` comes branch by branch, and not with its outer row. A temporary table stores that order.

**Cause, by reading.** `bind/branch_order.rs` drops the outer side's keys, and keeps the branch's number.

**Fix.** Where PostgreSQL must run a union for each left row, as when it is lateral or on the right of a left join, the keys are the left side's, a number for each left row, and then the union's.
Filters pass beneath that number, and it is pruned where no order shows. The first idea was to keep only the left side's keys, which fails for a plain table, since that has none.

**Cost.** Not measured. Such rows are numbered on one thread if they reach the client. A `WITH` query with such a join is computed once for all its readers.

**Test.** `tests/bugs/again/lateral_union_comes_branch_by_branch.sh`, which fails at d792f16. The end of `crates/olap/sql/tests/sql/order.sql` has more.

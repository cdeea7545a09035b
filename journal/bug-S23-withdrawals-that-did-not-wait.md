# S23: some withdrawals did not wait for the query nodes

**Found by** independent testing of the guards and the admitted wrong answers.

**How it showed.** A node that was behind still answered at `available` by a view or a policy's function that had been replaced or dropped. A role that had been put under a restrictive policy by a `GRANT` read on too.

**Cause.** `withdrawals.c` listed statements, and took these for harmless.

**Fix.** Every grant of a role waits, and so do `CREATE OR REPLACE`, detaching and a new generated expression. Drops are seen by the object access hook, so cascades count: a policy, a definer function, and a relation with grants or a column of one.
Having all DDL wait was dropped, since any scratch table would then stand still beside a silent node.

**Cost.** These statements take a few milliseconds more, and up to 66 s while a query node is silent.

**What is left.** A dropped table that had no grants can still be read at `available` by its owner, superusers and `pg_read_all_data`.

**Test.** `tests/bugs/answers/narrowed_view_is_still_read_at_available.sh`, `tests/bugs/guards/restricting_grant_does_not_wait.sh`, which fail at d792f16. `analytic access::only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too` has more.

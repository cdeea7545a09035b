# S23: some withdrawals did not wait for the query nodes

**Found by** independent testing of the guards and the admitted wrong answers.

**How it showed.** A node that was behind still answered at `available` by a view or a policy's function that had been replaced or dropped. A role that had been put under a restrictive policy by a `GRANT` read on too.

**Cause.** `withdrawals.c` listed statements, and took these for harmless.

**Fix.** Every grant of a role waits, and so do `CREATE OR REPLACE`, detaching and a new generated expression. Drops are seen by the object access hook, so cascades count: a policy, a definer function, and a relation with grants or a column of one.
Having all DDL wait was dropped, since any scratch table would then stand still beside a silent node.

**Cost.** These statements take a few milliseconds more, and up to 66 s while a query node is silent.

**Test.** `tests/bugs/answers/narrowed_view_is_still_read_at_available.sh`, `tests/bugs/guards/restricting_grant_does_not_wait.sh`, which fail at d792f16. `analytic access::only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too` has more.

## Tables with no grants, and whole databases

A member of `pg_read_all_data` went on reading such a table at `available` after its drop had returned. Looking for the same mistake found `DROP DATABASE`, which took every grant in it away and did not wait.

**Fix.** `DROP DATABASE` waits, and so does every drop of a table or view while `pg_read_all_data` has a member.
Its owner and superusers lose nothing by a drop: any node lets them read it at an earlier position, as [the manual](../../docs/security.md) says.

**Cost.** Those drops too take up to 66 s while a query node is silent.

**Test.** `tests/bugs/guards/dropped_table_is_read_by_a_reader_of_all.sh`, whose two cases fail at 1669b5b. The suite's test above had `DROP DATABASE` return beside waiting sessions, and now has it commit and wait among them.

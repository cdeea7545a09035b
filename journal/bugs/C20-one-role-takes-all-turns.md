# C20: one role held all of a query node's turns or sessions

**How it showed.** Others' catalog queries and large queries got no turn, and the superuser could not log in.

**Cause.** A role's share was the whole.

**Fix.** A role has the turns that it had, and there are a quarter more. A full queue refuses only a role that has used its share. A role
has at most 3,840 sessions, and the last three are for superusers. Two roles together can still take all turns.

**Test.** `analytic/hostile`: `a_role_that_takes_all_it_can_leaves_turns_to_others`; the query crate's
`one_role_leaves_seats_to_others_and_all_leave_some_to_superusers`. The lane's own test now fills the spare turn first, and expects the
flooding role to be refused rather than a newcomer.

**Queries that never yield** held a lane's threads, and another's query that had begun there waited with them, since a task cannot leave its pool.
Now a pool is lent to one role at a time, and the kernel shares the cores. A role has at most four in a lane. Nothing that others need runs only on a role's
threads: files are fetched on the node's own, a column or an index that another query is loading is waited for a second at most, and there are more
threads for planning than sessions. The test is `one_roles_queries_that_never_yield_stop_no_others_that_has_begun`, which fails at 8ccbaf1.
The two caches' part of it has no test. When more roles have queries open than there are pools, 256 by default and 16 at least, they share again.

**Cost.** A quarter more queries may run at once. Each role that has a query open takes a pool of threads, which is kept for the next. From the ninth
at a time, a pool has threads for a quarter of the cores. Unmeasured.

**Checked independently.** 300 sessions of one ordinary role sent 900 queries at once, and all were answered. By reading, the lane's test is as strict
about order as before. The queue's bound is now 1,024 and a share for each further role, so it is the number of sessions that bounds it.

That bound had no assertion, where the earlier one had. The lane's test now shows that a further role is refused beyond its share.

**The pools, checked independently.** 40 roles kept a node with 16 pools busy. No answer was wrong, and another role's small query took 1 s at most, on an overloaded machine.

**Several roles together.** Each role now has one turn that no other can take. It gets that after a second, and one role a second, so that a busy node still queues. Up to one more query for each role may run.
The test is the query crate's `no_number_of_roles_keeps_another_from_a_turn`. It was not shown on a cluster.

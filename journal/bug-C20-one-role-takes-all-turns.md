# C20: one role held all of a query node's turns or sessions

**How it showed.** Others' catalog queries and large queries got no turn, and the superuser could not log in.

**Cause.** A role's share was the whole.

**Fix.** A role has the turns that it had, and there are a quarter more. A full queue refuses only a role that has used its share. A role
has at most 3,840 sessions, and the last three are for superusers. Two roles together can still take all turns.

**Test.** `analytic/hostile`: `a_role_that_takes_all_it_can_leaves_turns_to_others`; the query crate's
`one_role_leaves_seats_to_others_and_all_leave_some_to_superusers`. The lane's own test now fills the spare turn first, and expects the
flooding role to be refused rather than a newcomer.

**Still open.** Queries that never yield, and that nobody stops, hold a lane's threads. The lane moves to fresh ones, but the role's
next queries go there too, and another's query that has begun there waits with them.
`tests/bugs/security/queries_that_never_yield_hold_threads.sh` shows it with an open cursor, without a race. Threads for each role would mend it.

**Cost.** A quarter more queries may run at once.

**Checked independently.** 300 sessions of one ordinary role sent 900 queries at once, and all were answered. By reading, the lane's test is as strict
about order as before. The queue's bound is now 1,024 and a share for each further role, so it is the number of sessions that bounds it.

That bound had no assertion, where the earlier one had. The lane's test now shows that a further role is refused beyond its share.

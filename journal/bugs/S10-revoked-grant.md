# S10: a cut-off query node honoured a revoked grant for a minute

**How it showed.** An open session at `available` read a table 58 times after `REVOKE` had returned. The superuser's withdrawn password (S9) worked as long.

**Cause.** A node cannot tell being cut off from a lost majority, in which `available` must go on.

**Fix.** The minute is now a lease, which the leading primary grants twice a second. A transaction that takes a right away waits after its commit,
without its locks, until each query node has confirmed it or has lost its lease. The argument is in the primary's README. A node without a lease
asks the safekeepers, as for `latest`. A prepared transaction carries the duty in a lock, so `COMMIT PREPARED` waits after a failover too.

**Not chosen.** Leases from the safekeepers: the primary could never know that a silent node has none, so each `REVOKE` would wait a minute for as long as
a node is down. Telling a node that is behind to stop answering: any role could then end `available` for all with one `REVOKE`.
Taking a refused connection for a node's death: a firewall refuses too.

**Test.** `analytic/access`: `a_node_that_is_cut_off_honours_nothing_whose_withdrawal_was_acknowledged` and
`only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too`. Both fail at 8ccbaf1. `a_node_that_is_behind_honours_nothing_that_may_have_been_withdrawn`
now waits for its change to commit rather than to return, and asserts the same.

**Cost.** Other commits, `GRANT` and `CREATE ROLE` among them, do not wait. With all nodes well, a `REVOKE` took 8.6 ms beside a `GRANT`'s 4.9, where it had taken
3.0 beside 2.6 (500 of each, debug builds, a busy machine). With a node silent or behind it takes up to 66 s from when the node was last current, or from a failover, and
cannot be cancelled. A node that has stopped on the primary's own machine costs 0.4 s. There are two new requests at the primary's endpoint, of version 1.
A query node of an earlier version asks for no lease, and is not waited for beyond a term's first 66 s.

**Left as it was.** The first superuser's sessions from before an outage go on in it, even if that role is made an ordinary one meanwhile.

**Checked independently.** 20 ways to withdraw were tried, also with the pageservers paused, and five ways to end a login, on two nodes. `CREATE OR REPLACE VIEW ... WITH (security_invoker)` did not wait.
It now does. Read by another, who found no further statement: a replacement that drops the option shows the reader nothing that it could not read. None of 374 revocations was honoured while leaders were killed or paused beside a paused node or pageservers. With a node paused, one took 66 s and the next 18 ms.
272 that waited held up no login and no insert, and a cancel, a timeout, a handover or `down` let none return early. `DROP DATABASE` did wait for them ([B29](B29-drop-database-waits-for-a-withdrawal.md)). Beside bulk loads one took 0.4 s at most.
`available` answered in a lost majority, but not in one that began after a minute with no primary ([B28](B28-available-after-a-minute-without-a-primary.md)). The two older tests that were changed are as strict. See also [S11](S11-a-paused-node-keeps-its-lease.md).

# S12: a query node could take a lease that the leader did not reckon with

**How it showed.** In the check of [B28](B28-available-after-a-minute-without-a-primary.md), whose fix caused it. A role read a table at `available` after its `REVOKE` had returned.

**Causes.**
1. Beside a node with no lease, the leader let a withdrawal go as soon as it was written. If it reached the safekeepers only after a lapse, the node had taken a lease without it meanwhile.
2. The node took the length in its own configuration, even if that was longer than the primaries', or they did not know the node.
3. A node's first request in a term shortened what the leader assumed, though the reply might be lost. This was found by reading, and has no test.

**Fix.** A withdrawal is let go only once a majority has it. A node takes only the length that it was last granted. No request shortens a lease.

**Tests.** `promises/withdrawal_in_a_lapse_is_honoured` in tests/bugs. `analytic/access`: `withdrawals_wait_again_once_a_silent_node_may_have_taken_its_own_lease` and
`a_node_that_the_primaries_do_not_know_takes_no_lease_of_its_own`. Each failed without the fix.

**Cost.** A node that has started since a primary last led has no lease, so in a lost majority it refuses `available` to ordinary roles at once.

**Checked independently.** It held. With leases of 5 s, no read at `available` honoured any of 319 revocations, while the primary, two safekeepers, the pageservers and the query node were paused 44 times, for up to 7 s and often together.

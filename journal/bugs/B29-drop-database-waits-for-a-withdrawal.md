# B29: `DROP DATABASE` waited behind a withdrawal of rights

**How it showed.** In the check of [S10](S10-revoked-grant.md): for up to 66 s, while another session's `REVOKE` waited for a silent query node.

**Cause.** `DROP DATABASE` has every backend close its files, and the one that waited took no interrupts.

**Fix.** It answers that request, and no other, each time it wakes.

**Test.** `analytic/access`: `only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too`, which now drops a database and then asserts that all still wait.

**Cost.** None. `DROP DATABASE` can still wait a second for it, and a database cannot be dropped while a session in it waits.

**Checked independently**, by reading and by its test. That is stricter than before: `all_wait` makes the old assertion, and also counts those that wait.

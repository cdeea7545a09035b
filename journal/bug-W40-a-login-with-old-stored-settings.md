# W40: a login to a node that was behind kept old stored settings

**How it showed.** A test had been changed to let the query node catch up before a login. In checking that, the pageserver was stopped for 6 s. After `ALTER SYSTEM`, `ALTER DATABASE`
or `ALTER ROLE` had set the time zone, a new session of the first superuser gave the wrong date at `latest`, with no error (`sql/login_that_is_behind_keeps_old_settings`).

**Cause.** After 2 s that superuser is let in with the catalog that the node has. The node's lease makes that safe for rights, since a withdrawal waits for it. A change of stored settings did not wait.

**Fix.** The three statements wait as withdrawals do. The change to the test is undone.

**Test.** `analytic/access`: `only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too` has the three statements. The script fails for each of them without the fix.

**Cost.** They wait for each query node, and for about a minute beside one that is frozen or cut off. `ALTER SYSTEM` now takes a transaction id. No format changes.

**What is left.** A node without a lease lets that superuser in by the cluster's secret alone, and that session has the settings that the node had. This has not been checked independently.

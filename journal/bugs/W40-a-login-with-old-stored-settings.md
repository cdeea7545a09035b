# W40: a login to a node that was behind kept old stored settings

**How it showed.** A test had been changed to let the query node catch up before a login. In checking that, the pageserver was stopped for 6 s. After `ALTER SYSTEM`, `ALTER DATABASE`
or `ALTER ROLE` had set the time zone, a new session of the first superuser gave the wrong date at `latest`, with no error (`sql/login_that_is_behind_keeps_old_settings`).

**Cause.** After 2 s that superuser is let in with the catalog that the node has. The node's lease makes that safe for rights, since a withdrawal waits for it. A change of stored settings did not wait.

**Fix.** The three statements wait as withdrawals do. The change to the test is undone.

**Test.** `analytic/access`: `only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too` has the three statements. The script fails for each of them without the fix.

**Cost.** They wait for each query node, and for about a minute beside one that is frozen or cut off. No format changes.

**Checked independently.** `ALTER SYSTEM` took a transaction id, which caused [B53](B53-alter-system-at-wraparound.md). It worked in read-only and deferrable transactions, below the disk's reserve, and just after a handover and a restart.
Beside a stopped query node it took 0.5 s. Beside a frozen one it waited, and `statement_timeout` does not end that wait. `rows-at` refuses all three statements. A hundred of them took 0.6 s.
Chaos's jobs end with one, and five of them held beside query nodes that were paused, cut off or killed. CI's plans have no jobs. By reading, only the test of that wait makes one beside a silent node, and `import` waited before too.

## A login with no lease

**How it showed.** A node without a lease lets that superuser in by the cluster's secret. That session kept the time zone that the node had, and gave the wrong date at `latest` once the node had caught up.

**Fix.** Such a session remembers its stored settings. Each query compares them with the node's newest catalog, until one that is known to be current has had them too.
If they differ, its queries fail with 55000, and say to connect again. While the node stays behind it is answered, with the settings of the position that `available` reads.

**Test.** `analytic/access`: `a_session_that_began_with_no_lease_is_refused_once_its_stored_settings_prove_old`, seen to fail without the fix. Not checked independently.

**Cost.** Such a session is also refused for a change that was made after its login, but before its first query on a current node, and for a setting that it does not use.

**Checked independently**, by reading only: each way to a query, a description or a `COPY` passes the check, and a block cannot change `read_at` so as to confirm old settings. Nothing was found.

It was then run, on 9498a74, with the time zone changed for the system, the database, the role, the role in the database and all roles, and also added and reset. Once the node had caught up, these all failed with 55000:
a statement that had been prepared before, an open block, a query after `DISCARD ALL`, `COPY`, a query on the catalogs, an exact position, and `current_setting`. A new session had the right date.
A cursor from before still gave its rows, which are those of its position. `SHOW` is not refused, and gives the session's old value.

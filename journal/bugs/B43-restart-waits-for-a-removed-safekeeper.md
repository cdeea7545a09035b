# B43: `restart` waited for a safekeeper that was no member

**How it showed.** In the check of B37. After `safekeepers replace` or `resize` was killed, `restart` was silent for two minutes, and ended with "safekeeper-4 does not catch up". Nothing was lost.

**Cause.** The cluster's file still named a safekeeper that was not in the roster, and so was sent no log.

**Fix.** It is restarted, but not waited for if a majority's roster lacks it.

**Test.** `failover/succession`: `a_restart_does_not_wait_for_a_safekeeper_that_has_been_removed`.

**Cost.** While it waits for a safekeeper that gets no further, `restart` polls all of them.

**Checked independently.** Read only; it held.

**Checked independently** again, by running, beside a writer. `replace` was killed as it changed the cluster's file and once it had started the newcomer, and `resize` while two were joining.
Each time `restart` took 2 s, and the change could then be finished. No commit was lost. A kill while a member is leaving was tried, but the change was over too soon.

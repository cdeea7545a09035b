# B43: `restart` waited for a safekeeper that was no member

**How it showed.** In the check of B37. After `safekeepers replace` or `resize` was killed, `restart` was silent for two minutes, and ended with "safekeeper-4 does not catch up". Nothing was lost.

**Cause.** The cluster's file still named a safekeeper that was not in the roster, and so was sent no log.

**Fix.** It is restarted, but not waited for if a majority's roster lacks it.

**Test.** `failover/succession`: `a_restart_does_not_wait_for_a_safekeeper_that_has_been_removed`.

**Cost.** While it waits for a safekeeper that gets no further, `restart` polls all of them.

**Checked independently.** Read only; it held.

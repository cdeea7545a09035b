# C27: with two safekeepers, emptying one stopped the cluster

**How it showed.** The emptied one never rejoined, and nothing was committed again, though the runbook calls that safe.

**Cause.** Rejoining takes a majority of the others, and a leader. A majority of two is both.

**Fix.** Two are less available than one, so `up`, a new deployment, and any change of members that would end with two are refused.
The quorum's rules are as they were. In a cluster that has two already, the emptied one's status names `tidemark restore`, which saves the other's committed log.

**Test.** `bucket/roster`: `no_command_makes_a_roster_of_two`. The refusal by `deploy` and the status's sentence have none.

**Cost.** A dead member of three must be replaced, and cannot just be removed.

# B37: an interrupted `restart` refused to run again

**How it showed.** In the promise check, seed 290501: "safekeeper-2 is down, and a restart of the others could stop the cluster". Nothing was lost.

**Cause.** The command had been ended between that node's stop and its answer, and it refuses while any node is down.

**Fix.** It notes the node in the file `restarting` before it stops it. If that node alone is down at the next `restart`, it is first stopped and started. Any other is refused as before.

**Test.** `failover/succession`: `a_restart_that_ended_between_a_stop_and_a_start_can_be_run_again`. The same steps by hand are refused on af4d9c3. `restart` was also killed after twelve delays from 0.1 to 2.5 s, seven of which left the note, and each succeeded when run again. Not checked independently.

**Cost.** A small file is written and deleted for each node.

**Checked independently.** Under inserts, `restart`, `handover`, `down`, `checkpoint` and changes of safekeepers were killed at random 46 times and run again, often with a `down` or a `restart` between. Each second run succeeded, and all 14,882 acknowledged rows stayed. Two `restart`s in between met [B43](B43-restart-waits-for-a-removed-safekeeper.md).

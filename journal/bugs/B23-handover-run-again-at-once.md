# B23: an interrupted `handover` failed when it was run again at once

**How it showed.** In the promise check, seed 2801: "no primary leads". Nothing was lost, and the first handover went through.

**Cause.** The command looked at the primaries once, and the first handover was still under way.

**Fix.** While two primaries answer, it waits for one to lead and another to wait, as long as it waits for a successor.

**Test.** `failover/succession`: `a_handover_waits_for_a_change_of_leader_that_is_under_way`.

**Cost.** Where nobody can be elected, the error comes that much later.

**Checked independently.** Nothing was found. Beside a writer, `handover` was killed after twelve delays from 20 ms to 1 s and run again at once, run twice at the same time, and run just after
the leader was killed and started, the last two three times each. Every run that was left to finish named a new leader.

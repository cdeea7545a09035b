# B46: a worker that got little of a core was taken for a frozen one

**How it showed.** `node`'s `a_job_that_runs_away_costs_only_itself` failed once, at a load of 100 on 32 cores. A job that spins was to end at its limit of CPU time, and its worker was called frozen instead.

**Cause.** A worker was given up after four times that limit by the clock. With a small share of a core, a job could then neither finish nor be blamed, and was tried again from the start.

**Fix.** A worker is given up only once it has used no CPU time at all for so long. The kernel's limit ends one that does run.

**Test.** `node`: `a_worker_that_is_frozen_is_given_up_and_one_that_is_starved_is_not`. With the standstill counted by the clock alone, it fails just as the other did, which is unchanged.

**Cost.** A worker that freezes in the middle of a job is given up after at most five times the limit, where it was four. Two more system calls for each message to a worker.

**Checked independently.** Its test passed three times at a load of over 100. But the kernel's signal was now all that ended a job that spins, and a worker inherited it as ignored or blocked from whatever
started its node. Under `trap '' XCPU`, `a_job_that_runs_away_costs_only_itself` had not ended after 40 s. A worker now restores the signal, and the tests' workers begin by ignoring it.

That second fix was checked independently: in a cluster started under `trap '' XCPU`, the pageservers ignore the signal and their workers do not. The change to the test only makes it stricter.

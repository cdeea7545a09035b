# B22: the status counted a safekeeper that is no member

**How it showed.** In the promise check, after a restore by a file that was one replacement old (C29). Two voters of three served, a fourth safekeeper
ran beside them, and the status said "nothing can be committed".

**Cause.** The majority was taken of all safekeepers in the configuration.

**Fix.** One that says that it is no member is not counted. It is still named, with what it says.

**Test.** The monitor's `a_safekeeper_that_is_no_member_raises_no_majority`. The promise check's run was not repeated.

**Cost.** None.

**Checked independently.** The stranger had to answer to be left out. One that was down, and one that was still being added, were counted, with the same false outage. The majority is now
that of the roster's voters: `failover/safekeepers`, `the_status_counts_no_safekeeper_without_a_vote_though_it_is_down`, which fails on 8ccbaf1.

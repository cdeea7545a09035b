# C49: `verify` waited a day for dead pageservers

**Found by** independent testing of the limits that the project had admitted, at 2422e60.

**How it showed.** The pageservers died after the row store had given a table, and `verify` went on printing its progress.

**Cause.** It gives a large table 24 hours to reach the position, and watched nothing else.

**Fix.** It has the watch that `checkpoint` has, and fails once a shard has had no pageserver for 70 s.

**Test.** `tests/bugs/admitted/verify_waits_a_day_for_dead_pageservers.sh`. It failed before the fix.

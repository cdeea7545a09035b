# L72: `up` restores beside a majority that is elsewhere

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** With two of three safekeepers moved away and the local disk lost, `up` killed the running cluster and exited 0 with 1 row of 100. With all moved, it refuses to start.

**Cause, by reading.** With no local disk the roster is empty, so `restore_if_lost` counts only the file's safekeepers, and trusts a note `stopped` that only a local one withdraws.

**Open.** No fix has been tried. One to try: use the bucket's list of safekeepers, and ask them. Withdraw the note when a primary starts.

**Test.** `tests/bugs/tools/up_restores_beside_a_majority_elsewhere.sh` and `tests/bugs/tools/up_refuses_once_its_safekeepers_are_elsewhere.sh`, expected to fail.

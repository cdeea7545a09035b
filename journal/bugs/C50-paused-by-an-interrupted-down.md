# C50: an interrupted `down` left nodes paused

**Found by** independent testing of the limits that the project had admitted, at 2422e60.

**How it showed.** After Ctrl-C, both primaries stayed paused, and `up` took them for running and failed.

**Cause.** `down` pauses the nodes while PostgreSQL quits.

**Fix.** `up` lets the cluster's paused processes go on.

**Considered.** Blocking signals in `down` leaves SIGKILL. Killing the nodes first kills PostgreSQL with them, before it can clean up.

**Test.** `tests/bugs/admitted/interrupted_down_leaves_nodes_paused.sh`. It failed before the fix.

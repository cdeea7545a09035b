# W14: pooled sessions were not told of a reload

**How it showed.** After `datestyle` was changed, psycopg read 1 February as 2 January.

**Cause.** PostgreSQL remembers by backend what it has sent in ParameterStatus, and the shim muted it at each move.

**Fix.** What the client was told moves with the session, and the differences are sent when it moves in (`parameters.c`).

**Test.** `gateway`: `moving::every_session_is_told_of_a_reload`, seen to fail on a6a0212. The script passes.

**Cost.** About 60 bytes more at each move; unmeasured. A new section in the pooling protocol.

**Checked independently.** 40 random runs of 150 steps by three sessions, against a direct connection and stock PostgreSQL, with ParameterStatus compared after each step. None differed.

# C15: prepared statements filled the gateway's memory

**How it showed.** Each idle session of a role without grants left 255 MB in the gateway.

**Cause.** The shim bounded only the statements' text, not their parameters and columns. The gateway had no bound over all sessions.

**Fix.** The 1 MB counts whole definitions. And while all sessions' state in a gateway is over 256 MB, a session with over 16 kB has its state dropped there, and keeps its backend for good.

**Test.** `gateway`: `moving::statements_with_many_parameters_are_not_left_in_the_gateway`, seen to fail on a6a0212. The unit test `luggage::tests::heavy_sessions_keep_their_backends_once_the_gateway_is_full` is of new code. Both scripts pass.

**Cost.** Sessions beyond those bounds are not pooled, and one role can so make others' heavy sessions keep their backends.

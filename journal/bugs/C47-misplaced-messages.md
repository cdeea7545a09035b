# C47: misplaced messages crashed the primary

**Found by** independent testing of the guards against a role without grants.

**How it showed.** A session sent protocol messages out of their order. Its backend crashed, and everybody got a failover.

**Cause.** The defect is PostgreSQL's own, in 15 and 18, and may be unreported. So this page leaves the details out.

**Fix.** A guard in the shim, which also covers direct connections. The session gets an ordinary error. Two more routes to the same defect were found by reading, and the guard covers them.
A check in the gateway was not built, since it would miss direct connections.

**Cost.** None for a statement that succeeds.

**Test.** `gateway`, `misplaced::a_misplaced_message_gets_an_error`. It failed on 2422e60, and passes on 15 and 18.

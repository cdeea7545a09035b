# C58: a cancelled statement went on waiting for a lock

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** A `SELECT` of a locked table was cancelled during a handover, and had no answer 15 s later.

**Cause.** An owed cancel was raised only when the executor started, and analysis takes the lock before that.

**Fix.** It is also raised on a wait for a lock, up to a second late. [W113](W113-a-cancel-that-hit-begin.md) has the mechanism.

**Test.** `tests/bugs/drivers/cancelled_statement_waits_for_a_lock.sh`.

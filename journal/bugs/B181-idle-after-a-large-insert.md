# B181: a planned stop ends a session that is idle after a large `INSERT`

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** After a batch of 12,000 rows, `handover` and `restart` end it with 57P01. After 6,000 it lives.

**Cause, by reading.** `unnamed.c` does not let a session move if its unnamed statement has over 256 kB.

**Fix.** The bound is the megabyte that the gateway's README gives for definitions. A larger one still keeps its session, which the README now says.

**Cost.** Such a statement is copied to the gateway, and parsed again in the next backend.

**Test.** `tests/bugs/drivers/idle_session_after_a_large_insert_is_cut.sh`.

**Open above a megabyte**, and not tried: `tests/bugs/gateway/idle_session_after_a_huge_statement_is_cut.sh`. A client may bind the unnamed statement again, so it cannot be dropped. A higher bound would let a few sessions
use up the gateway's 256 MB, after which others keep their backends for good. A real fix would fetch the statement only when a stop is planned, which takes a new message of the pooling protocol.

# B193: a cancel is lost while parsing

**Found by** independent testing of the fix of W113, which brought it.

**How it showed.** A cancel is lost while a batch that begins with `BEGIN` is parsed. The batch then waits for its lock without end.

**Cause, by reading.** `on_signal` in `cancels.c` puts the cancel off, and starts no clock.

**Fix.** The cancel is pending again as soon as `BEGIN` has been answered. The block is open by then, so the rest of the query fails inside it.
If the query has no more, PostgreSQL forgets it, and it goes to the requests in hand as before.

**Earlier attempt.** Starting the clock there. That ends a wait for a lock after a second, but not long planning.

**Test.** `tests/bugs/again/cancel_of_a_long_batch_is_lost.sh`.

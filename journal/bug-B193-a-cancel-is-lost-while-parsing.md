# B193: a cancel is lost while parsing

**Found by** independent testing of the fix of W113, which brought it.

**How it showed.** A cancel is lost while a batch that begins with `BEGIN` is parsed. The batch then waits for its lock without end.

**Cause, by reading.** `on_signal` in `cancels.c` puts the cancel off, and starts no clock.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/cancel_of_a_long_batch_is_lost.sh`, expected to fail.

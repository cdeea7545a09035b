# B194: a queued cancel hits the next statement

**Found by** independent testing of the fix of W113, which brought it.

**How it showed.** A cancel that waits in the gateway hits the next pipelined statement. The first of two writes committed, and the second failed.

**Cause, by reading.** `count_requests` and `before_statement` pass over any earlier request of under a second.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/queued_cancel_hits_the_next_statement.sh`, expected to fail.

# B192: a copy behind begin ignores cancels

**Found by** independent testing of the fix of W113, which brought it.

**How it showed.** A `COPY` behind `BEGIN` in one query ignores cancels and `statement_timeout`. It then commits.

**Cause, by reading.** `cancels_between_messages` takes every message for a first statement, CopyData too.

**Fix.** A message that is read in the middle of a query begins no first statement.

**Test.** `tests/bugs/again/copy_after_begin_ignores_cancels_and_timeouts.sh`.

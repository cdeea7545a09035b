# C63: cutover copies the fence

**Found by** independent testing of the fix of S22, which brought it.

**How it showed.** `cutover` copies what stopped the source's writers, such as `NOLOGIN` or a read-only default, so they cannot use the copy. It exits 0, and names no such change.

**Cause, by reading.** `follow/rights` applies every change of roles, settings and grants.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/cutover_copies_the_fence_that_stopped_the_writers.sh`, expected to fail.

# C63: cutover copies the fence

**Found by** independent testing of the fix of S22, which brought it.

**How it showed.** `cutover` copies what stopped the source's writers, such as `NOLOGIN` or a read-only default, so they cannot use the copy. It exits 0, and names no such change.

**Cause, by reading.** `follow/rights` applies every change of roles, settings and grants.

**Fix.** A read-only default of the database, and its `CONNECTION LIMIT 0`, cannot be meant for a copy that is being opened to writers. They are left behind, and the manual now gives the first as the way to stop writers.
Any other change may as well be a withdrawal that must last ([S22](S22-cutover-brings-back-withdrawn-rights.md)). So `cutover` goes by the effect, and needs no list of statements: it makes the changes in a transaction,
and stops if a role that could write the copy no longer can. It tries that once, and rolls it back, before it compares any row. It also names each change that it makes.

| Option | Outcome |
|---|---|
| Leave `NOLOGIN` and `REVOKE CONNECT` behind too | A leaver's login would come back |
| Copy them, and name them | The writers are shut out on both sides, with exit 0 |
| Stop only if no writer is left | It misses one of two applications |

**Cost.** A writer's lasting withdrawal must be repeated in the cluster before the cutover. A new password cannot be told from a rotation, and is copied.

**Tests.** `tests/bugs/again/cutover_copies_the_fence_that_stopped_the_writers.sh`, and `a_cutover_leaves_the_manuals_fence_behind_and_stops_at_any_other`.

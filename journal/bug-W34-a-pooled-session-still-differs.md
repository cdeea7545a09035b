# W34: answers of a pooled session that still differ (open)

**How it showed.** `docs/promises.md` says that a pooled session gets the answers that its own backend would give, and `docs/limits.md` lists some that it does not.
`gateway/pooled_session_still_differs.sh` has a case for each, and all eight differ. None has been mended.

| Answer | Cause | Why it is still so |
|---|---|---|
| A prepared `'01/02/2020'` after `SET DateStyle`, a prepared `'now'` | The statement is analysed again in each backend | PostgreSQL does the same after any invalidation, so its own answer is left to chance. Keeping the backend of each session that prepares a date would end the pool for drivers that prepare everything. Carrying the values along would make them outlive invalidations, which is wrong too |
| A `%TYPE` after `SET search_path` | The function is compiled again | Keeping the backend of each session that has compiled one would end the pool for tenants with a schema each |
| A library's settings | A library cannot be unloaded | Its settings could be hidden as custom ones are, but must be back before its first function runs. Not tried |
| An idle session is not in `pg_stat_activity` | It has no backend | It could be listed, as those are that could not log in again ([B9](bug-B9-a-listed-pid-hits-a-stranger.md)). Each reading would then wait for every gateway, and the view would no longer count backends |
| `pg_backend_pid()` and the session's own row have the backend's id | The driver is told an id before there is a backend to keep | With the driver's id there instead, `pg_backend_pid()` would no longer match its notifications, the log or the operating system |
| A notification has the id of the sender's backend | PostgreSQL writes its own process id into the queue, at a point with no hook | The listener cannot tell which session was in that backend then |

**Cost.** None. A session with a backend of its own (`--own-backends`) has none of these.

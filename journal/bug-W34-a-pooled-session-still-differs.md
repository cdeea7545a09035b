# W34: answers of a pooled session that differ (the eight listed are mended; some of the kind are open)

**How it showed.** `docs/promises.md` says that a pooled session gets the answers that its own backend would give, and `docs/limits.md` listed some that it did not.
`gateway/pooled_session_still_differs.sh` has a case for each. All eight differed, and all now agree.

| Answer | Cause | Fix |
|---|---|---|
| A prepared `'01/02/2020'` after `SET DateStyle`, a prepared `'now'` | The statement is analysed again in each backend | The types' input functions note a constant that depends on the clock or on a setting (`readings.c`). A statement with one keeps its session while it lasts, and a PL/pgSQL function for good |
| A `%TYPE` after `SET search_path` | The function is compiled again | It keeps its session if tables of that name disagree about the column, or if another schema has a type of the same name as a variable's |
| A library's settings | A library cannot be unloaded | Every login loads PL/pgSQL, pg_trgm and pgvector, so they no longer follow a session. Any other that brings settings keeps its session |
| An idle session is not in `pg_stat_activity` | It has no backend | The gateways list all pooled sessions, and not only those that could not log in again. They are asked only once the primary has heard of one |
| `pg_backend_pid()` and the session's own row have the backend's id | | Both have the driver's id |
| A notification has the id of the sender's backend | PostgreSQL writes its own process id into the queue | The sender puts its id before the payload, and the listener's backend takes it off (`notifications.c`). If there is no room, the sender keeps its backend |

**What is left.** `gateway/pooled_session_follows_changes_sooner.sh` has four cases. In the first three a pooled session reads something anew, by what is in force then, where its own backend would go on with the old reading:
- A PL/pgSQL function after the catalogs have changed, such as a `%TYPE` after `ALTER TABLE`. Any function may meet that, so every session that has run one would have to keep its backend.
- A statement or a function after a setting that only the parser or the compiler looks at, such as `transform_null_equals`. Nothing was built.
- A `'now'` in an SQL function that a saved plan has inlined. The planner does not say whether its plan will be saved. Nothing was built.
- The row of a session that is in no backend lacks its last statement and most of its times.

**Tried first.** Keeping the session of every function with a `%TYPE` was not built, since it ends the pool for tenants with a schema each. Nor was carrying the values along: they would outlive invalidations.
At first every reading of `pg_stat_activity` took 3 s while no majority answered, which two tests of `holding` found.

**Test.** `gateway`: `moving::a_prepared_constant_keeps_its_reading`, `moving::a_function_keeps_its_reading_of_constants_and_of_types`, `moving::the_libraries_that_others_have_loaded_do_not_show` and
`signals::a_pooled_session_has_one_id_to_itself_to_its_listeners_and_while_it_is_idle`. Each was seen to fail on 22a2756.
120 sessions of asyncpg and psycopg, with prepared dates as parameters and a trigger with `%TYPE` and `pg_notify`, shared 9 backends. `pool_collapses.sh` passed, with 15,455 writes a second before and 18,433 after.
The fix has had no independent check.

Some tests had to change, and that has had no independent check. All still compare the same answers.
- Three conversations said "all are pooled" of sessions that now stay. One closes its statements first, one has the lines with `'now'` after that check, and the tenants whose columns disagree have a twin whose columns agree.
- Most sessions of `generated` now stay. So it runs a second time without those constants and declarations.
- Tests that need a backend's own id take it from the log, and B9's open script counts the rows that have a `backend_start`.

**Cost.**
- Sessions that keep their backends count against `max_connections`, 2,200 by default. The likeliest cause is a `timestamptz` constant without an offset in a named statement or a function. Parameters do not count.
- Every backend behaves as PostgreSQL does with those libraries in `session_preload_libraries`: a wrong `SET plpgsql.…` fails at once. pgvector was not installed where this was tested.
- With pooled sessions, reading `pg_stat_activity` takes a round trip to each gateway, and once 3 s if one has just frozen or no majority answers. It no longer counts backends.
- `pg_backend_pid()` of a pooled session is not the id in the log or in `top`.
- The pooling protocol is now version 7, so gateways and primaries are upgraded together. No stored format changes.

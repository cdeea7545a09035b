# W11: a session ran PL/pgSQL that others had compiled long before

**How it showed.** After `ALTER COLUMN TYPE` and a reconnect, 19.49 + 1 was stored as 20.00.

**Cause.** Other sessions' caches were dropped only when settings differed. PL/pgSQL listens to no invalidation, and relies on reconnecting.

**Fix.** Three rules, in `caches.c`:
- All caches are dropped when a session moves in that logged in after they were last dropped by this rule. The gateway decides that, by its monotonic clock.
- That is not enough: a session that logged in before the migration, and first calls the function after it, compiles afresh on its own backend. So a change of the catalogs also outdates other sessions' functions.
- Once a date or time has been read from `now`, `today`, `tomorrow` or `yesterday`, the functions there serve no other session.
- Once the planner has run a user's `IMMUTABLE` function that is not written in C, the plans there serve no other session. If it was for a domain's check, no cache does.

**Test.** `gateway`: `moving::a_function_is_compiled_no_earlier_than_a_sessions_own_backend_would`, seen to fail on a6a0212. The script passes.

**Cost.** A new session makes each backend that it meets plan everything again, once. Functions are compiled again after any DDL in the database, temporary tables and `ANALYZE` included. Unmeasured.
The pooling protocol has a new version, so gateways and primaries must be upgraded together. No stored format changes.

**Checked independently.** 26 cases, each for a session that was idle and for a new one, against a direct connection and stock PostgreSQL: changes of row types, domains, enums, casts, collations,
views, partitions and text search, overloading, shadowing, triggers and procedures. New sessions were right in all. An idle one found two holes. The clock's words were looked for in the function's text, which missed
`'[now,)'`, `'{now}'`, `$$now$$` and an inlined SQL function; the types' input functions now notice them. And PL/pgSQL kept another session's cast after `CREATE CAST` had replaced it; a change of casts now drops the plans.
Both are in `moving::a_function_has_neither_the_moments_nor_the_casts_of_another_session`, seen to fail before. A function that was falsely declared `IMMUTABLE` still gave the value that another session had folded.

**Checked independently, again.** Those two mends were read, and their test and the script were run. The last rule was added for the falsely `IMMUTABLE` function:
`moving::a_session_is_not_given_what_an_immutable_function_told_another` has it in a simple expression, a query and a domain's check, and was seen to fail before.
Sessions that call such a function with constants now plan again after each move; unmeasured. That rule has had no independent check.

**Checked independently, a third time.** That rule held against a direct connection in 12 cases, with the function behind an operator, an argument's and a column's default, a view, a trigger,
a procedure that commits, a cast, a table's check, a domain's check (of a variable and of an array's input), a call that failed, and the same prepared statement in two sessions.

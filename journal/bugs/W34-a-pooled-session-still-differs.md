# W34: answers of a pooled session that differ (eight are mended; the rest are [answers that stock could give](W55-a-hidden-built-in-type.md))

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

**Mended in the check.** That part has had no independent check itself.
- `= NULL`, XML constants, and a constant in an SQL function that a saved plan has inlined keep a session too. The planner's text tells whose plan it is making.
- An idle session's row has its last statement: a backend copies that to shared memory when the next session moves in (`traces.c`). That also tells which backend's row is out of date.
  Before, a session could be shown with an earlier statement and `state_change`, from a backend that it had used before its last.
- The tests are `moving::a_comparison_with_null_an_xml_constant_and_an_inlined_moment_keep_their_reading` and `signals::an_idle_sessions_row_has_its_last_statement_for_those_who_may_see_it`. Both fail on a9fd914.
- It costs a copy of up to 1 kB at each move, unmeasured, and up to 69 MB of shared memory as sessions come and go.

**Mended later.** `gateway/pooled_session_follows_changes_sooner.sh` had four cases that still differed, and now passes.

| Answer | Fix |
|---|---|
| A variable's type after `ALTER TABLE`, or after a type was renamed. A backend of its own does keep the old one: 19 for 19.49 | A function with `%TYPE`, or with a variable whose type or collation is not built in, keeps its session. That replaces the rules about namesakes |
| A function after `SET plpgsql.variable_conflict` or `print_strict_params` | A session takes along which functions it has run, and under what settings (`functions.c`). Only one that finds a difference stays. After `standard_conforming_strings` the text has been read already, so that is an error |
| `= NULL` in an inlined SQL function, or in a prepared `CALL` | The function's text is parsed a second time if it has the word |
| The unnamed statement, bound again after a move | It keeps its session as a named one does |
| `backend_start`, the address and `pg_stat_ssl` of an idle session | The gateway keeps them from the login. `backend_start` no longer changes with the backend |

- Carrying the types along was weighed and not built: a function whose column or type was renamed does not compile in another backend at all.
- The tests are `moving::a_function_keeps_its_types_when_the_catalogs_change`, `moving::a_function_keeps_the_settings_that_it_was_first_compiled_by`,
  `moving::an_inlined_comparison_with_null_and_the_unnamed_statement_keep_their_reading` and `signals::a_pooled_session_has_one_login_time_and_always_an_address`. Each fails on a326dd2.
- "All are pooled" had not noticed a session that stays, since those take turns. It now reads a count of them. Conversations that keep a session have those lines after that check or in a twin without it,
  or first replace their unnamed statement. `generated` has no `%TYPE` in its second pass, and `in_cast` assigns to an argument, or no backend would be shared.
- **It costs pooling.** Sessions that run functions with `%TYPE` or `%ROWTYPE` now have a backend each, so only `max_connections` of them are served, and none outlives a failover.
  A move carries 104 bytes more, and 16 for each function; unmeasured. The pooling protocol is version 8.

**Checked independently**, the part that was mended later, in 24 conversations. It had caused [B49](B49-the-parser-spoke-twice.md).
- These held: the compiler's settings with triggers, polymorphic and nested functions, a rollback, `DISCARD ALL` and 1,100 functions; `= NULL` through a view and a second function; idle rows with TLS to the primary.
  A rolling upgrade from a6a0212 under 8 pooled writers lost none of 686 commits. It ended their sessions, and the longest pause was 1.2 s.
- With `max_connections` at 60, 90 sessions logged in and called a function with `%TYPE`. 55 were served. The other 35 waited a minute and ended with 53300, and new logins were refused. A superuser and the analytic endpoint still answered.
  The rule stays: the old bug rounded values silently, and Kestrel's 2,000 connections are within the default of 2,200. By reading, no benchmark or example has such a function. The promise check's `rest` has one.
- The changed tests were read, and are as strict but for one. The first half of `a_function_is_compiled_no_earlier_than_a_sessions_own_backend_would` now keeps its sessions, so no compiled function was left for a change of the catalogs to drop.
  It has a twin again whose function is shared. The qualified `%TYPE` of `generated` depended on no setting, `in_cast` still runs its cast, and B9's script counts the same backends.
  The count of kept sessions falls before the reply leaves, so reading it at once is no race.

**Checked independently**, the part that was mended in the check: 44 new conversations, each beside quiet and beside busy sessions. Moments in nested and set-returning functions, `= NULL` in joins, unions, rows and `BEGIN ATOMIC`,
dates in domains, ranges and composites, and the last statement when it is long, has failed or is not tracked all held. It found [W37](W37-another-sessions-record-types.md), and what follows.

**Mended last**, with no independent check: whether an error's context has the schemas of a function and of its arguments' types. That goes by the search path at the first call.
A session takes along a bit for each of the first 64 names, and each backend writes the signature by them (`functions.c`). A schema that was renamed since has its new name.
The test is `moving::an_errors_context_names_a_function_as_it_was_first_compiled`. A move carries 8 bytes more for each function, and the pooling protocol is version 9.

Likewise `pg_stat_xact_*`, which counted what a backend's earlier sessions had done in the last second or so. A backend now hands in its statistics when a session moves in.
The test is `moving::a_transactions_statistics_have_nothing_of_other_sessions`. It costs a lock in shared memory at each move, for the database and for each table and index that the last session used. Unmeasured.

That was **checked independently**, by running. After each of 15 kinds of work, the next session in that backend saw no count of it: writes, functions, a rollback, an error, a savepoint, two-phase commit, TOAST,
a procedure that commits, `TRUNCATE`, `VACUUM`, a dropped table, parallel workers, a snapshot of the statistics, and counting turned off and on. So too after a handover. 24 sessions on one turn, beside 437 drops and resets, met no error,
and `n_tup_ins` ended at their 3,808 rows. A backend of its own also shows its session's earlier transactions for up to a second, and then none. A session that has moved shows none at once.

**Three more parts.** Each test is in `moving`, and fails on 25df760.

| Answer | Fix | Test |
|---|---|---|
| The number in `<unnamed portal 1>` | PostgreSQL's counter has no symbol. A backend finds it at its login, as the one variable that follows four sample cursors (`cursors.c`). A session takes its count along | `unnamed_cursors_are_numbered_for_each_session` |
| A constant that a plan has printed, after `SET extra_float_digits`, `bytea_output` or `quote_all_identifiers` | A saved plan without parameters keeps its session, if the planner ran one of the 11 built-in functions that print by those | `a_constant_that_a_plan_has_printed_stays_as_it_was_printed` |
| A session called a closer function in one backend, and then **the old one again** in another. No backend of its own can do that | A change of the catalogs drops the plans that other sessions have left, as it does their functions | `a_session_that_has_found_a_names_new_meaning_never_goes_back_to_the_old` |

- Two tests had such printed constants in sessions that must be pooled. In `generated` they have joined those of the first pass, and the second prints the same values as it runs.
  The last conversation of `tenants.txt` closes its statements before "all are pooled", and has a twin with a parameter, whose generic plan is shared.
- It costs a search of the program's variables at each login, 9 bytes at each move, and a backend for each session with such a plan. Where temporary tables come and go all the time, pooled statements are planned again
  that often. All unmeasured. The pooling protocol is version 10. If a build of PostgreSQL hides the counter, the names are the backend's, as before.
  `pool_collapses.sh` passed at a load of 190, with 14,035 writes a second before, 12,725 after and 527 processes. On 25df760, at a load of 140, it had 21,623, 19,388 and 568.

Those were **checked independently**.
- *The two changed tests.* Both demanded that a session with such a plan be pooled, which is what the fix ends, so they had to change. The second pass of `generated` had become weaker: no plan that it shares printed a constant.
  `in_constants` now prints them in a generic plan, with the same random draws. The twin in `tenants.txt` is as strict as the conversation it follows, but passes even if the shim ignores those settings, since two sessions each find a warm backend.
  `moving::what_a_shared_plan_has_printed_reaches_no_session_with_other_settings` has four, and fails then.
- *Run.* Twelve pooled sessions beside 3,116 changes of the catalogs got 25,200 right answers and no error. On 25df760, 7,543 had another cursor's number. 48 generated conversations of each kind on the seed 7301 agreed.
  `restart` from a6a0212 and from 25df760 under six writers lost nothing. Each writer had one error for the protocol's version, and waited at most 1.4 s.
- *Who keeps a backend.* Of 29 kinds of statement from asyncpg, those with plain constants of floats, dates and `bytea`, or with parameters, kept none. Seven did, which is the cost of this fix. Three print a constant themselves.
  One has it in a column's default, and one in a trigger that calls `quote_ident('log')`, which is for good. In two the planner only estimated by it, as for `WHERE s = quote_ident(current_user)`.
- *Only read:* the search for the counter, and that dropping plans frees no memory that is in use.

**A renamed schema or type in an error's context.** A backend of its own keeps the old name, so this was no answer of stock's. The bits and the code that rewrote a signature by them are gone: a session takes each
function's signature along as text. That section has a version of its own, since a new pooling version would end every session in an upgrade. A move carries some 30 bytes more for each function; unmeasured.
A session from an earlier release gets the name as its backend compiled it. The test is `tests/bugs/gateway/moved_session_forgets_its_past.sh`, which fails on 1669b5b.

**What is left.** `gateway/pooled_session_makes_plans_anew.sh`. A saved plan is made anew in another backend, so it sees a closer function or a renamed enum value at once. It also sees a new setting, if that went into
the generic plan of a statement with parameters or into the result of a user's `IMMUTABLE` function.
- **Those are answers that its own backend can give at any time.** On stock PostgreSQL 15.20 without autovacuum, one session prepared a statement of each of the four kinds, and kept the old answers after the changes.
  Then a session *in another database* made and dropped 300 temporary tables in one transaction, which overflows the queue of invalidations. All four now gave the pooled session's answers. So they did after another session's `CREATE SCHEMA` and `DROP SCHEMA`.
  The script shows the same for a closer function, and `ANALYZE` too.
- The old plan exists only where it was made, and any statement may call a function that is overloaded later. So only a backend for every session that prepares a statement would give the old answer, which is no pool for most drivers.
- The planner prints a parameter's value as it does a constant. Keeping those sessions too would give a backend to each whose trigger puts a float into a text.
- Dropping direct sessions' plans at each such change would make both agree. It was not built: those sessions would then differ from PostgreSQL's, and read `'now'` again.

After `ALTER TABLE` has changed the type of a field that a function reads from a record or an argument, a backend of its own fails with 42804, where a pooled session gets the right answer.

**Tried first.** Carrying the values of constants along was not built: they would outlive invalidations.
At first every reading of `pg_stat_activity` took 3 s while no majority answered, which two tests of `holding` found.

**Test.** `gateway`: `moving::a_prepared_constant_keeps_its_reading`, `moving::a_function_keeps_its_reading_of_constants_and_of_types`, `moving::the_libraries_that_others_have_loaded_do_not_show` and
`signals::a_pooled_session_has_one_id_to_itself_to_its_listeners_and_while_it_is_idle`. Each was seen to fail on 22a2756.
120 sessions of asyncpg and psycopg, with prepared dates as parameters and a trigger with `%TYPE` and `pg_notify`, shared 9 backends. `pool_collapses.sh` passed, with 15,455 writes a second before and 18,433 after.

**Checked independently.** The fix caused [C34](C34-a-broken-library-kept-everyone-out.md) and [B33](B33-a-terminated-session-stayed-in-the-view.md). These held: another role's signals and sight; joins of `pg_backend_pid()` with `pg_locks`,
`pg_stat_ssl`, blockers, progress and workers, also under JIT; payloads at the limit in two encodings; a rolling and a stopped upgrade from a6a0212. 60 sessions of asyncpg and psycopg shared 8 backends.

Some tests had to change. All still compare the same answers.
- Three conversations said "all are pooled" of sessions that now stay. One closes its statements first, one has the lines with `'now'` after that check, and the tenants whose columns disagree have a twin whose columns agree.
- Most sessions of `generated` now stay. So it runs a second time without those constants and declarations.
- Tests that need a backend's own id take it from the log, and B9's open script counts the rows that have a `backend_start`.

Checked independently: they are as strict as before, but for two. A wait that a9fd914 put in is gone again (B33). The first pass of `generated` now has 0.002 moves among caches for each transaction, so all rests on the second, which has 0.8
and did not check that. Now it does. `= NULL` has joined the constants that only the first pass has. That was checked independently, by reading, and is as strict: it now keeps a session, so the second pass would share
no backend with it, and that pass still shows each drawn setting's own value in every cache.

**Cost.**
- Sessions that keep their backends count against `max_connections`, 2,200 by default. The likeliest cause is a `timestamptz` constant without an offset in a named statement or a function. Parameters do not count.
- Every backend behaves as PostgreSQL does with those libraries in `session_preload_libraries`: a wrong `SET plpgsql.…` fails at once. A wrong one among a login's options fails the login, where it was a warning. pgvector was not installed where this was tested.
- With pooled sessions, reading `pg_stat_activity` takes a round trip to each gateway, and once 3 s if one has just frozen or no majority answers. It no longer counts backends.
- `pg_backend_pid()` of a pooled session is not the id in the log or in `top`.
- The pooling protocol went to version 7, so gateways and primaries are upgraded together. No stored format changes.

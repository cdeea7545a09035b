# Seven fixes, tested at fb4eaf62

They are those of L706, S720, W718, W715, W708, W900 and W717. "New" means that 6473b158 passes the script. Each script failed on every run.

## W: a user's operator on ranges is still passed over (W717 is not mended)

`range_operator_misses_an_overload_without_a_cast.sh`, on 15 and 18. P34.
With a user's `@> (daterange, timestamp)`, and no cast of the user's, `WHERE a @> d` on a `date` counts 0 rows for PostgreSQL's 1.
So do `@> (int4range, bigint)`, `<@ (numeric, int4range)`, `&& (int4range, anyrange)` and `&& (numrange, anyelement)`.
With a user's cast, `=` and `>` are wrong too, and with them `IN`, `NULLIF`, `CASE`, `= ANY` and `USING`.

**Cause.** `choose` (bind/resolve.rs:397-415) counts the engine's per-type range functions as exact matches, so a rival that it accepts loses.
`may_pass_over` (passed_over.rs:50) then skips that rival, for `!accepts(rival, types)`. For `=` and `>`, the early return at line 32 is the likely cause.
**To try.** If an argument is a range and the chosen function is polymorphic in PostgreSQL, refuse whenever any rival fits.

## W: a database's owner can send every analyst to the past (new)

`owner_sends_all_analysts_to_the_past.sh`, on 15 and 18. P6.
An owner who is no superuser runs `ALTER DATABASE shop SET tidemark.read_at = '…'`. A superuser's analytic query of its own table then has 1 row of 2, with no message.
That took a superuser before. The journal's cost names only a role's settings for itself. `verify` is not affected.

**Cause.** prefix.c:30 lets anybody through for `PGC_S_TEST`, and the setting is `PGC_USERSET`.
**To try.** There, require a superuser for a position or a time. `available` has the same effect on a smaller scale.

## W: a stored position is ignored in silence (more of W708)

`stored_position_is_ignored_in_silence.sh`, on 15 and 18. The analytic endpoint gives 5 rows of 10, with no message:

- For a role whose stored `read_at` has a slip. The primary stores any text (prefix.c:30), and `at_login` (session/settings/mod.rs:149-153) drops the error. A stored `tidemark.fallback = 'of'`, which PostgreSQL reads as off, is dropped likewise.
- In a function with `ALTER FUNCTION … SET tidemark.read_at`. The row store takes it as a placeholder.

**To try.** Refuse the login or its queries, as for a bad `time_limit`. Have the row store refuse a function that sets `tidemark.read_at`.

## C: a misspelt `--set` of the last release stops the upgraded cluster (new)

`misspelt_setting_stops_the_upgraded_cluster.sh`, on 15, three times. P50.
6473b158 took `up --set tidemark.timelimit=5s`. Now each primary ends at its start. `restart` stops half way with a primary down, and after `down`, `up` fails.
No option removes the name, and the error does not say to edit `cluster.toml`, which works. CHANGELOG.md says "Logins are warned… Reset it".

**Cause.** `settings::check` has the new rule, and is also called by primary/src/incarnation.rs:87 and replica/src/lib.rs:43.
**To try.** Apply the rule only to new options, and have `status` warn of a saved name.

## C: `cutover` keeps the whole copy locked with no bound (new)

`cutover_keeps_the_copy_locked_without_end.sh`, on 15 and 18.
After the first look, a session at the source replaces a view and stays open. The last look's `pg_dump` waits for it, since it has no timeout for views (locks.rs:5).
The opening transaction holds every table meanwhile. A reader on the transaction endpoint waited 70 s, until its own timeout. LIMITS.md promises the time of one dump.

**Cause.** follow/cutover.rs:232 has no deadline. **To try.** Give the look one, or end it when it waits for a lock, and roll back.

## S: the second round of a `cutover` leaves a `REVOKE` behind

`second_round_of_a_cutover_misses_a_revoke.sh`, on 15 and 18. P124 names grants.
One temporary table at the source brings the second round. `REVOKE USAGE ON LANGUAGE sql FROM PUBLIC` during its wait is not in the copy, and the command says "equals its source" and exits 0.
So was an `ALTER FUNCTION` of an extension's member, tried once. The journal says that this round goes by the dump, but "What is left" and LIMITS.md lack the consequence.

**Cause.** follow/cutover.rs:241. **To try.** In the second round, compare the digests of those catalogs that a temporary table does not write, and `undumped`'s listing.

## S: the row store still logs constants, raw (more of S720 and B777)

`row_store_logs_a_functions_constants.sh`, on 15 and 18. When its query is timed out:

- With default settings, the `CONTEXT` has a function's dynamic SQL, with the client's argument, carriage returns and escapes.
- A stored `log_min_error_statement = error` for the role brings back the whole `STATEMENT`.

**Cause.** postmaster/src/settings.rs:304-306 sets only defaults, and a FATAL has its context.
**To try.** Clear the context and hide the statement in an `emit_log_hook` of the row store.

## B: offload fails if a label is simply renamed (more of W900)

`offload_fails_on_a_renamed_label.sh`, on 15 and 18. The statement ends with `invalid input value for enum`, where docs/sql.md has the primary run it.
**Cause.** `enum_recv` raises in `take_rows` (errand.c), before `may_have_other_labels`. **To try.** Look the label up softly, and fall back.

## Smaller, with no script

- An offloaded copy of `circle(point(0, 0), -1)` fails in `circle_recv`, though `circle` is listed as exact.
- On 15, `ALTER SYSTEM RESET` refuses a misspelt `tidemark.` name that the last release stored.
- A view with a `cmin` column is refused even if the query does not use that column.

## The two changed tests

**`every_cutover_reports_…`: as strict.** They keep each assertion, and also require "takes writes". The old timing is covered by the new test of a write during the wait, which requires more.
Their steps were replayed in a shell on both programs, since the Rust tests were not built. The two changed tests pass on 6473b158, as they should: they guard what was kept. `…_a_late_table` fails there, with exit 0 and the slot gone, and passes now.

**`xml_loses_its_declaration.sh`: as strict for the bug.** No case takes 0A000 any more, and there is one more case. It no longer requires the engine itself to cast a plain document, which is the fix's stated cost.
Its `same` no longer compares column names. It fails on 6473b158 in four cases, and passes now.

## What held

- `xml`, `box` and `json`: 53 queries on each of 15 and 18, through domains, arrays, composites, views, functions and temporary tables. 13 of system columns. 17 of overloads on arrays, enums, composites and ranges, on 15.
- Offload: 34 of 35 values, byte for byte, on both. Labels that were swapped under `CREATE TABLE AS`, `INSERT` and `REFRESH`, on both.
- Logs and the dashboard: 56 long statements, cut in seven kinds of token, and a running query. 23 of 25 short statements: one is the find above, and one quotes a bad value, as the journal admits.
- `cutover`: six moves beside a follower, temporary tables, vacuum, readers and new roles. Eight late changes in the second round were refused or came over. On 18, SIGKILL, SIGTERM, a handover and a killed primary in the opening left the copy read-only, and the next run passed.
- `up`: 11 runs with the stream's settings, a slot, unlogged rows and a replica, on 15.
- A role cannot lift its `time_limit`. Offload and `verify` ignore a stored position.

## Leads

- A source that is paused or cut off during the last look should keep the copy locked too. Read replicas replay those locks.
- A deployment's warning about the stream's settings was not run.
- `up --set wal_level=replica` exits 0 while a slot keeps it logical. Only `status` says so.

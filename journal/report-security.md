# Security review at a6a0212

No password was bypassed, and no commit was lost. What broke is elsewhere: two ways to become superuser, a user who cannot be thrown
out, one tenant changing everybody's answers, and many ways for a stranger or a role **without any grant** to crash or hang a node.
Paths are under `crates/`. "n of m" counts every run of the script. Unless another promise is quoted, the one broken is
promises.md's "What a role without grants does costs it its statement or its session".

The 21 scripts of `tests/defects` (all but `pool_collapses`) were each run once, and **all 21 pass**.

## Fix first

### 1. S/C. A stranger leaves every node's lobby with `Authorization: x`, and stops commits
`stranger_leaves_lobby_by_health.sh`, 2 of 2. security.md: "A connection waits in a bounded lobby until it has proved who it is … Established connections are not affected."
- `GET /health` needs no token, and any 2xx answer to a request that merely *has* that header admits the connection. With 4,096 descriptors, all three safekeepers ran out and an established writer lost its primary. Without the header they stay at 1,069 files.
- At `deploy`'s limit of a million descriptors memory goes first: by hand, 4,000 such connections with an unfinished header took a safekeeper from 45 to 1,552 MB.
- Needs only a route to a status port, which is open to Prometheus and load balancers.
- Cause: node/src/http.rs:53-59, with node/src/admin.rs:143. By reading, the dashboard's files and local `/metrics` do the same.
- Fix: admit only where a token or signature has been checked (`guard` does already; add the catalog, the dashboard's state and the store). Never infer it from a status. Lower hyper's buffer.

### 2. S. `import` makes a role of the source the cluster's superuser
`import_makes_source_role_superuser.sh`, 2 of 2. A source role with no grant runs two `ALTER ROLE u SET`. After an import that reports success, `rolsuper` is true.
- Cause: import/src/roles.rs:31-32 filters pg_dumpall's script by *line*, also inside string literals, so a closing quote is dropped and the next value is run as SQL. From reading: only psql's `\restrict` (15.14 on) keeps this from being a shell command.
- Likely only with a hostile user on the source.
- Fix: never edit SQL by lines. Split it with a real lexer and drop whole statements, or read `pg_authid` and `pg_db_role_setting` as JSON and write the statements.

### 3. W/S. A domain named `citext` changes `LIKE` and `~` in everybody's views
`tenant_type_changes_others_views.sh`, 2 of 2. "PostgreSQL's answer or a clear error, never another answer."
- A role with a schema of its own defines operators on its own `citext`. Every view of the database, the superuser's too, then matches without regard to case (a count of 2 for 1), and the role reads another tenant's row through its view. With an operator `+`, every view that adds integers is refused.
- Needs CREATE on any schema, and intent.
- Cause: rows/src/catalog/definitions.rs:111 knows the extension by a type's name and 200 oids; sql/src/bind/user_defined.rs:25 offers such routines in views whatever their schema; sql/src/bind/resolve.rs:183.
- Fix: require a base type (`typtype = 'b'`, as type_resolver.rs does) and membership of the extension in `pg_depend`. Better, let a view's SQL say which operator was meant, so that nothing is resolved again.

### 4. C. One timed-out statement breaks time zones on a query node until it is restarted
`timeout_poisons_time_zones.sh`, 4 of 4, and once by hand.
- Stopped work unwinds from an allocation inside jiff's `RwLock` (tz/db/zoneinfo/enabled.rs:108, `PoisonError`). From then on `AT TIME ZONE` gives everybody an internal error, `SET timezone` ends the session, and a login that names a zone (JDBC's) is cut off. `status` says "All is well".
- Easy on purpose. By accident it needs a stop during a zone's first use; 6 tries with one zone did not hit it.
- Cause: types/src/time/zone.rs (`TimeZone::get`) runs as stoppable work; quota/src/work.rs (`review`).
- Fix: call it inside `quota::foreign`, and look likewise at every library's lock and `LazyLock` that work can reach (locale/src/icu.rs:39). End the process on a `PoisonError`, so that it at least restarts.

### 5. C. Two statements that end a query node (stack overflow)
- `deep_array_ends_query_node.sh`, 2 of 2. `ARRAY[a]` adds dimensions without a bound (sql/src/functions/array.rs:71), and `to_json` recurses for each (json/build.rs:109). It also answers 7 dimensions, where PostgreSQL gives 54000. Fix: refuse more than 6 wherever an array is made.
- `execute_cycle_ends_query_node.sh`, 2 of 2. Two statements prepared by Parse as `EXECUTE` of each other (query/src/session/commands.rs, `open`, and extended.rs, `open_prepared`). PostgreSQL gives 54001. Fix: bound that depth.

Both need only a login, and intent.

### 6. C. A statement of 373 bytes hangs a query node for good
`short_statement_hangs_query_node.sh`, 3 of 3. "A statement that times out or is cancelled stops, whatever it was doing."
- `jsonb_path_exists(…, '$[0,0]…[0,0].a')` takes 2^60 steps with no checkpoint. Sent once for each core, it leaves the superuser's `SELECT n FROM t` unanswered after the senders have gone. Only a restart helps.
- `regexp_replace` with many `\1`, and an ICU sort key of many combining marks, also run on 20 s after a timeout of 1 s. By hand, so did `json #> path` on deep JSON (92 s in all).
- Cause: sql/src/functions/json/search.rs:128, pattern/mod.rs:208, json/node.rs (`at`), locale/src/icu.rs:109.
- Fix: checkpoints there, and a bound on what is given to ICU. For the kind: a watchdog that replaces a lane's thread, or ends the process, when stopped work is still running after some seconds.

### 7. C. The shim's report before ReadyForQuery is not safe against errors
The report runs inside `put_message('Z')` (shim/c/exchange.c:228), where an ERROR makes PostgreSQL try again.
- **A backend that cannot be killed, at default settings.** `long_settings_make_backend_immortal.sh`, 3 of 3 (the first run's check of the termination was faulty, and showed only the hang). One statement puts 1.1 GB in custom settings. settings.c builds the whole section before it looks at its size (:248), so the report fails for ever, with no look at interrupts. The backend outlives its client and `pg_terminate_backend` (so also the memory watcher's SIGTERM), keeps a core and 1.5 GB, and `DROP DATABASE` of any database waits for it. On the primary's own port nothing happens.
- **A segmentation fault, and so a failover.** `pooled_role_crashes_primary.sh`, 2 of 2, and once by hand. An out-of-memory error after statements.c:212 leaves statements without labels, the second try says "nothing new", and the next session to move in dereferences NULL at statements.c:328. It needs the process's memory limit, which any role can reach (lowered to 512 MB in the script). By reading, the same path can lose settings that were marked as reported.
- Fix: run `report_session` under `PG_TRY`, and on any error pin the session and send an empty report (or use `ExitOnAnyError`, as `session_resume` does). Stop building a section once it passes its bound.

### 8. S. A user who has been thrown out keeps reading and writing
`thrown_out_user_comes_back.sh`, 2 of 2. security.md, "Throwing a user out": after a new password and terminating the backends, a pooled session "ends at its next statement".
- If one session has stopped reading in the middle of a long result, the gateway never sees that its backend has died. It still counts as `visiting`, so the group's other sessions get *new* backends under the old password. 4 of 4 did so, 10 s after `pg_stat_activity` showed the role gone; without the stalled reader, 0 of 4.
- This is just what someone with a stolen password would do. By reading, `VALID UNTIL` is the same, and `NOLOGIN` holds.
- Cause: gateway/src/pool.rs:186 and :208; relay.rs:103 does not watch the backend while the client is backlogged.
- Fix: never adopt a backend whose password mark differs; let such sessions use only backends from before. And notice a backend's hang-up while backlogged.

### 9. S. `checkpoint --compact` runs the database owner's function as superuser
`checkpoint_runs_owners_function.sh`, 2 of 2. The owner of `postgres` sets its search path and defines `pg_current_xact_id()`; afterwards it is a superuser. `vacuumdb` is the control.
- Needs an application role that owns the default database.
- Cause: tidemark/src/positions.rs:47. Fix: one way for the command to connect, which always sets `search_path=pg_catalog` and `role=none`. (That call also uses `NoTls`.)

### 10. C. One unsigned request takes the local store's memory
`stranger_fills_stores_memory.sh`, 2 of 2. "Bytes from outside cause no panic and no unbounded allocation."
- 1,200 MB sent in a POST form, with no credentials, is 1,224 MB resident. s3s buffers up to 5 GB for each connection before it checks access. It matters where the store listens beyond loopback.
- Cause: store/src/server.rs:58 leaves `post_object_max_file_size` at its default. Fix: refuse `multipart/form-data`, and all that has no signature, before s3s sees it.

## Next

### 11. C. A Bind deafens a query node
`parameter_blocks_logins_and_cancels.sh`, 2 of 2. Parameters are decoded on the sessions' threads (query/src/session/extended.rs, `bind`), and a binary numeric costs the square of its length (types/src/numeric/digits.rs, `from_groups`). With one message of 60 MB for each core, an open session had no answer in 45 s and the superuser could not log in. Fix: decode long parameters `apart`, as long statements are parsed, with checkpoints; drop digits beyond the scale first.

### 12. C. Savepoints up to the memory limit: a session that cannot be ended, and gigabytes of log
`savepoints_flood_log_unstoppably.sh`, 2 of 2. security.md: "Memory, by … savepoints: 53200 at the limit". At the limit (shim/c/rations.c:211) PostgreSQL prints its nested memory contexts straight to stderr, n² bytes, uninterruptibly and past the reserve. By hand, with a limit of 512 MB, it had written 1.1 GB after 9 minutes and was still going. The session keeps its locks; a handover ends it. Fix: bound the depth of savepoints in the shim (54000), and drop direct writes to stderr below the reserve.

### 13. C. Five messages from any role crash the primary (**PostgreSQL's own defect**)
`describe_cycle_forces_failover.sh`, 2 of 2. A Describe of two statements that `EXECUTE` each other: signal 11 and a failover. Stock 15.20 crashes too. Fix, if wanted: refuse in the shim to prepare an `EXECUTE` of an `EXECUTE`, and tell upstream. Otherwise say in security.md that PostgreSQL's crashes are outside the promise.

### 14. S/P. The analytic endpoint gives what PostgreSQL denies
`analytic_reads_what_is_denied.sh`, 2 of 2. "Logins and privileges are PostgreSQL's, as they are now."
- With a grant on one column, `tableoid::regclass` shows each row's partition, and so the hidden partition key (`bob|patient_hiv`). Fix: `tableoid` takes the table's privilege (sql/src/bind/from.rs, `scan`).
- Through a view, an old position shows a partition that was detached, or dropped, before the role had any grant. Against "a view lends its owner's privileges only where today's view means the same tables". query/src/tables.rs:350 and rights.rs:78 fall back on the *lender's* rights. Fix: the reader's.
- Smaller: a revoked `EXECUTE` (`pg_terminate_backend`; by hand also `md5`), a revoked `SELECT` on `pg_stat_activity`, and a database's `CONNECTION LIMIT 0` are ignored. Apply them, or list them.

### 15. C/P. One role holds all of a query node's turns or sessions
`one_role_takes_all_turns.sh`, 2 of 2. For as long as it likes, a role without grants holds
- the 8 turns for catalog queries (query/src/system_catalogs.rs:200), so everybody's `\d` and drivers' reflection hang;
- every large turn (engine/mod.rs, `produce`), so a query of 0.1 s got nothing in 25 s;
- all 4,096 sessions (sessions.rs:79). Its `CONNECTION LIMIT` is not applied and no place is kept for superusers, so nobody can get in to end it.

The first two can happen by accident. Fix: a role gets only a part of each while others wait; apply connection limits; keep three places.

### 16. C. Prepared statements fill the gateway
`prepared_statements_fill_gateway.sh`, 2 of 2. 12 idle sessions hold 1,242 MB, against 35 MB. shim/c/statements.c:188 counts texts only, but a definition also has up to 256 kB of parameter types, and the gateway has no limit. Fix: count whole definitions, and bound all luggage together.

### 17. P. Silent logins keep clients out of the gateway
`silent_logins_keep_clients_out.sh`, 2 of 2. security.md: new connections get in at "about a thousand a second". A startup packet is enough to leave the lobby and take a session's place (gateway/src/login.rs:98). Then all compete at random for 256 logins that turn over 51 a second (:125). Beside 4,000 such strangers, 4 of 9 honest logins had failed after 45 s in each run; in the control all took 18 s. Fix: admit only after the password, queue in order, and end a login that is silent after the SASL offer sooner.

### 18. P. The server's log can be filled below the reserve
`role_fills_log_below_reserve.sh`, 2 of 2. shim/c/hooks.c:216 spares only a backend's messages up to ERROR. A FATAL is logged with its whole statement, and so is all from a parallel worker: 28 MB each here. Fix: cover both, and cut long lines.

### 19. P. Many small lockers are never blamed
`many_small_lockers_end_bystander.sh`, 2 of 2. Sessions with 250 locks each are "innocent" (shim/c/rations.c, `rations_watch`). So the watcher ends the superuser's `pg_dump`, and with more of them the superuser could not log in for 20 s. The runbook admits the second half; security.md says "some tens of milliseconds". Fix: add up by role. By reading, memory under 256 MB a session is the same.

## Small
20. **S/P.** `rows_at_takes_old_password.sh`, 2 of 2. `rows-at` opens a port that security.md does not list, without TLS even under `--tls-on-loopback`, where a *dropped* superuser logs in and reads files. Local users only. primary/src/rows_at.rs. Fix: admit only the command's own credential, or document it.
21. **P.** `import_puts_password_in_environment.sh`, 2 of 2. "No secret is written to … its environment": import/src/server.rs:72 sets `PGPASSWORD` to the cluster's. Only the same user can read it. Fix: a `PGPASSFILE`, or the sentence.

Seen by hand, with no script: a tenant's implicit cast from `int4` to its own type makes the analytic endpoint refuse `id * 1.5` and `'a' || id` for everybody (0A000; sql/src/bind/user_defined.rs, `check_no_casts`). `application_name` is not cut to 63 bytes there, and one of 1 MB ends libpq's own connection.

## Suspicions (from reading, not reproduced)
- A role without grants can make a commit record of about 1 GB from 64 million invalidations on temporary objects. limits.md says that a record over 1 GB ends the incarnation. It would take tens of minutes, and was not tried.
- As root, node/src/genesis.rs (`read_tree`) follows symbolic links in a directory that it has given to the user `postgres`. For about a second at creation, another process of that user could have root's files read into the genesis.

## What held
- **Authentication.** Wrong passwords with `tidemark.gateway`, the operator's application name or replication, on the gateway and the primary (8 tries); dblink looping back (2); plaintext sent before TLS (both endpoints); the shim's settings as a plain role (5). 33,933 mutated openings on 19 ports: none let in, no panic, no restart. Unsigned, badly signed and traversing requests to the store: 16 of 17 refused in bounded memory (the other is 10).
- **Secrets.** The secret, the password and the store's key were in no log, argument or file but the configuration, which is 0600. Configuration errors do not quote them. `deploy`'s output, the gateway's proof, forged gateway messages, cancel keys and the private PostgreSQL's socket were only read, and nothing was found.
- **Authorization.** 102 queries against PostgreSQL's verdict (column grants by whole rows, joins, filters and EXPLAIN; views; RLS; NOINHERIT; catalogs): no leak but 14. 315 checks of 21 kinds of revocation, in 5 kinds of transaction, on open sessions with prepared statements, at `latest`, at an old position and in a block: all refused at once. No custom setting or prepared statement crossed among 80 pooled sessions. `available` on a cut-off node was only read.
- **Availability.** About 180 deep, wide or costly statements: no other crash or runaway. (A trick with `case` and `end` as labels gets past parser.rs's depth check, but the C parser's own bound held.) 21 odd definitions and temporary objects: `latest` within 0.1 s, and every cut made. 5,724 statements under random timeouts on a node of 400 MB: no wrong answer, panic or leftover. 1,200 sessions at random old positions: a bystander waited at most 1.4 s. 1,427 statements at the primary's memory limit, on its own port: no crash. Cursors, held cursors, plans, temporary buffers, notifications and PL/pgSQL up to that limit gave 53200. Busy pooled sessions were all thrown out by one sweep (5 times 150).

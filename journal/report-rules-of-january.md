# January's rules, checked independently

A development build of 01ad8517 was tried for about 35 minutes, on a shared machine at a load of 50 to 160. Each find ran on the unchanged programs,
repeated, and passed with its trigger left out. "New" means that e56d42f9 passes the same script. This page says what was so at 01ad8517, and not what has been mended since.

**Within the promises, no acknowledged commit was lost, no half transaction was seen, and no transaction that got 53100 had committed.**

## Finds, worst first

The causes come from reading the code. The last column is the name that each script was given.

| What happens | Cause | Script |
|---|---|---|
| **While the safekeepers fill, a `CREATE INDEX CONCURRENTLY` or `REINDEX CONCURRENTLY` that is under way takes the reserve.** Nobody can then log in or read on the transaction endpoint until the store is back. On 15 and 18. A plain build gets 53100 | `pacing.c` interrupts only what has a transaction id or is a vacuum | `concurrent_index_build_takes_the_reserve` |
| **New: beside any temporary table, asyncpg gets 0A000 for a query with an `int[]`, an enum or a composite**, as in `id = ANY($1::int[])`. JDBC's `getTypeInfo` and one of SQLAlchemy's lists of names are refused too | `unlisted.c` cannot clear the driver's recursive lookup of types | `asyncpg_cannot_look_types_up_beside_a_temporary_table` |
| New: a query with `'now'` gets 0A000 in every second transaction of asyncpg, at the seventh run of psycopg with its defaults, and in JDBC without autocommit | No driver prepares again inside a transaction | `prepared_now_fails_in_a_drivers_transaction` |
| `import` brings back an extension's function that the source has dropped, and says nothing. The source answers `Abc`, and the copy `xbc`. It also leaves behind an entry that was added to a built-in operator family | `would_come_back` counts only parts of members. The built-in list has no added `pg_amop` or `pg_amproc` | `dropped_member_comes_back` |
| W266 outlives an upgrade from e56d42f9, at `latest` and after DDL and compaction too. A domain with its own collation over a domain with another takes a value that PostgreSQL refuses | The stored check is not made anew, and is doubted only where the two collations are equal | `upgraded_domain_keeps_the_wrong_collation` |
| DuckDB gives 1.46 for a sum of 1.458 beside the sum of a `numeric(10, 2)`. The manual says that this takes over eight places | DuckDB's own rule. Eight places help only if neither column declares a scale | `duckdb_rounds_a_sum_beside_a_declared_scale` |
| `restore` passes over a log that was set aside, without a word, once a pageserver has a layer beyond the bucket. It did so 18 s after a commit. That takes two lost disks, and e56d42f9 gave those commits up too | `is_unopposed` knows of no commit beyond the bucket | `restore_passes_over_a_log_that_is_set_aside` |
| New: from 15 into 18, a reader's or a standby's sound source is refused after `ALTER COLLATION … REFRESH VERSION` | The values are ordered by their columns' names, and 18 has renamed one | `refreshed_collation_is_taken_for_a_change` |
| New: from 15 into 18, a sound source is refused if a user's operator has a built-in one as its negator | The twin compares `oprnegate`, which the dump repeats | `own_negator_is_taken_for_a_change` |
| A table that a temporary one hides is called visible, and printed without its schema, in a list of its schema. `current_schemas(true)` lacks the temporary schema | Hiding is noticed only by the names in a query | `hidden_table_is_called_visible` |
| New: a break of 8 s ends a paused reader that holds no lock, if its kernel has had to drop bytes. The script lowers `SO_RCVBUF` for that | Linux gives such a peer twice the longest pause, which is now 2 s | `short_break_ends_a_reader_that_dropped_bytes` |
| A backend that is stopped for 12 s loses its live client. A gateway that is stopped for 15 s ends its open transactions. Both are as at e56d42f9, but [285](285-a-vanished-peer-loses-its-locks.md) says that starvation ends nothing | The gateway's older deadlines | `paused_backend_loses_its_session` |

Smaller differences have no script, and were not compared with e56d42f9:

- A function that is declared immutable but goes by the time zone is computed anew in a prepared statement. A `%ROWTYPE` is looked up anew after `SET search_path`. PostgreSQL keeps both.
- A domain's check that mixes two implicit collations is answered, where PostgreSQL gives 42P22.
- A held cursor's `statement_timestamp()` is that of its `DECLARE`, and not of its `COMMIT`.
- `SET … TO DEFAULT` has the tag `RESET`, and `EXPLAIN EXECUTE` gets 25006.
- After `ALTER EXTENSION … DROP` of an original member, `import` fails with "already exists".

## What held

| Rule | What was tried |
|---|---|
| Full safekeepers | Three runs of three stalls each, on 15 and 18, with unequal disks. 18 writers in six styles, beside kills, pauses, handovers and programs that fill one disk. About 50,000 commits and 88,000 refusals were checked on both endpoints. Writes resumed within 5 s of the store |
| A lost `progress` | Three times in those runs, and before restores |
| Vanished peers | 92 cases through the gateway, direct and as analysts: breaks of 19 s with no lock and 2.7 s with one, readers that stood for 72 s, loss in one direction. Locks were free within 10 s, except in a direct session that had set `tcp_keepalives_idle = 0`. A gateway was cut off under load: 7 s. Five cases did not end in the time that there was, four of them readers with a buffer of 2 kB |
| Upgrades | From e56d42f9 and 2422e60 by `restart` under load, and from a6a0212 after a kill. Seven tables at up to eleven positions, also after a restore |
| The proof of old tables | A spoiled partition of 2422e60, through its parent, a view, a temporary table, DuckDB and pyiceberg. Also truncated before the upgrade, and with two query nodes |
| Epochs | Two or three restores in a row, with the pageservers' disks kept |
| One cut, and `@now` | 97 reads of three tables beside bulk loads, changes of scale and 11 kills of query nodes and pageservers. Databases that were new, made again or renamed |
| The metadata file | It equalled the catalog's answer through seven changes of a table |
| The twin, and the trial of indexes | 19 sources, from 15: into 15 and 18 as a superuser, and into 18 with only `CREATEDB` and as a reader on a standby. No twin was left |
| Literals, domains, reported settings, cursors, keys and catalogs | About 3,500 statements against the transaction endpoint, on each of 15 and 18 |
| Drivers | psycopg 2 and 3, asyncpg, SQLAlchemy, pandas, JDBC and psql, with and without a temporary table, but for the finds above |

## The tests that were changed

| Test | As strict? | Right to change? |
|---|---|---|
| S29's script | **No.** It passes on a printed list, and the dropped role can still log in | Only as a narrowing. S29 rightly stays among the known issues, though its script says "mended" |
| `comparisons.rs` | The new scales are. **Dropping `::text` is not**: that query gave PostgreSQL's text, and now gives `3.00000000` | It is the rule's price, and in the manual. No test holds the new text |
| `corners.sql` | No. Its literal no longer goes by `DateStyle`, so the line shows nothing | Yes. `settings.rs` has the case |
| `analytic/settings.rs`, `literal_misses_a_change_beside_the_tables`, `row_store_misses_a_second_analysis`, `twin_collation_is_taken_for_the_own` | One step of each may now be refused. No wrong answer passes | Yes, by the decision to refuse |
| `sum_of_sizes_lacks_an_unlogged_table` | A list may be refused, but is now compared with PostgreSQL's, and two more must be answered | Yes |
| `duckdb_whose_clock_is_ahead_mixes_cuts` | Yes. It takes one named error, and only with the wrong clock | Yes |
| `cache/pins` | The same statements and assertions. Each step now has the time that all had together | Yes. It has no fault, and promises no time |
| `tools.py`, `Tools.java` | Stricter. But `getSchemas` is asked only before the temporary table, and no driver there looks a type up as asyncpg does | Yes |
| The contrib script, `duckdb_rounds_sums_of_numerics`, L5's script | Stricter. The extensions that the first leaves out are the newly installed PostGIS's | Yes |
| `first_answers_differ` | It no longer notices that the row store has answered | Yes. The rows are compared as before |
| `last_copies.rs` | It waits for a whole round, and not for 6 s | Yes |
| The queue | Every test of the suite keeps its places. On 32 cores, 18 scripts ran at once, with the promise check, and 18 do now. No script has left CI | Yes. But scripts now run beside the suite's clusters, and not only beside each other |

## Not tried

- A real PgBouncer. Debian's is 1.18, which is too old to track `search_path` so, and the conda-forge mirror has none. The reports themselves were compared with the primary's.
- Commits after 01ad8517, among them 68c3fa4e and 76ebb6b1 in the safekeeper.
- `@now`: expiry, a pin carried to another query node, and a table that is surely held back. Spark, and clocks that are set.
- Epochs under a clock that is behind, and a spoiled lake of W112's kind.
- Full safekeepers on ext4. Other writers that `pacing.c` may not interrupt: a parallel vacuum's workers, a deferred trigger, a subscription's worker and large objects. A `DROP DATABASE` whose commit is refused after its files are gone.
- Imports from 18, with PostGIS, or with `--follow`.

# Defects found from outside, at 47bbd8f

A record of what was found. The scripts are in [tests/regress](../tests/regress/README.md), and each one's head has its state today.

**These scripts pass at a6a0212, and must go on passing. Today's list is [that of a6a0212](bugs-found-at-a6a0212.md).**

Each script starts a cluster, shows one defect, and exits 0 only if the system behaves:
`SCRIPT target/release/tidemark`, with `PORT` optional. They are samples of their kind, and others of each kind will be tried.
A script may need a change when you rightly refuse its first step. Some take 20 GB of memory. Causes are mostly from reading the code.

## Wrong answers and leaks

| Script | What happens | Cause |
|---|---|---|
| `gateway/pooled_function_crosses_tenants` | 19.49 + 1 is **stored** as 20.00. Tenants' enums and `plpgsql.variable_conflict` leak too | PL/pgSQL's compiled functions outlive `ResetPlanCache` |
| `gateway/pooled_plan_crosses_tenants` | 271 of 600 answers are another tenant's row | `settings_resume` does not see `SET LOCAL` |
| `gateway/pooled_plan_takes_settings` | Constants and plans follow another session's `extra_float_digits`, `bytea_output` or `enable_indexscan` | Only a list of settings is compared |
| `query/rowtype_loses_default` | An audit trigger's `OLD` reads NULL for a column added with a default | `types/src/disk/nested.rs` ignores `attmissingval` |
| `query/timetz_changes_value` | `+100` comes back as `+01` | Values pass through text that our parser reads otherwise |
| `query/first_answers_differ` | `DISTINCT ON` with `unnest` gives 2 rows of 5; ten more in `wrong_answers.sql` | Set-returning functions run before the sort; and others |
| `query/revoke_undone_by_drop` | An old position shows what today's grants forbid | `query/src/tables.rs` falls back on the old grants |
| `lake/verify_gives_up` | One table that is left out (or a LATIN1 database) ends the whole check | |

Without a script:
- After `PREPARE`, `SET standard_conforming_strings = off` changes that statement's meaning in a pooled session, or ends it.
- Pooled sessions get warnings about another's setting, with a stray byte: `invalid configuration parameter name "hnsw.ef_search\x01"`.
- libpq 18's cancel over TLS reports `unexpected eof` on both endpoints (psycopg's `cancel_safe`). A `close_notify` seems to be missing.
- A RUM index on an unlogged table fails with `could not read block 1` after a failover.

## One table's or one role's trouble becomes everyone's

| Script | What happens | Cause |
|---|---|---|
| `pageserver/array_kills_both_pageservers` | One row of 400 kB crashes both, again at each restart | `Decoder::push` counts stored bytes, not decoded ones |
| `query/added_default_exhausts_memory` | A default of 500 kB on a table of 1.3 MB takes each pageserver past 6 GB | Merging does not count missing values |
| `lake/poison_value_stops_cuts` | One timestamp stops the cuts of all tables, also after it is deleted | As `timetz` above, and one table fails the whole cut |
| `lake/role_setting_stops_cuts` | A role with no grant stops all cuts | The catalog is one bounded blob |
| `primary/prepared_locks_keep_everyone_out` | A role with no grant leaves every primary unable to boot | We turn prepared transactions on by default; PostgreSQL does not |
| `primary/huge_message_ends_primary` | Any role forces a failover | A record of about 1 GB |
| `query/query_node_stack_overflow` | One statement ends a query node | Depth is bounded, width is not |
| `query/planning_outlives_its_query` | Planning goes on after the timeout, past 4 GB with a limit of 256 MB | |
| `query/bulk_update_stalls_latest` | Beside Kestrel's job on separate VMs (4 cores and 5 GB of disk for a pageserver), updating 5 million rows denied every analyst `latest` for 25 s, and loading 15 million for 8 s. Alone on 32 cores, 1.5 s | All tables advance in one step |
| `query/small_json_stalls_latest` | One document of 70 kB stalls `latest` for 46 to 76 s, and analysts' logins | The same |
| `query/subtransactions_stall_latest` | A batch job with 3 million subtransactions takes nodes to 5 to 10 GB, and `latest` is refused | The cursor has an entry for each |
| `query/temp_domain_stalls_latest` | A temporary domain costs everyone 12 to 20 s after each `CREATE TABLE` | All catalogs are read again after any change |
| `primary/reading_pins_the_cache` | A read-only scan holds 588 MB in a cache of 64 MB | Probably pages written for their hints |
| `gateway/pool_collapses` | With two foreign keys, a snapshot held for 20 s takes 24,000 writes a second down to 3,000 for good. 64 connections keep 24,000 | Slow visits give up their turns, so the pool grows to 2,000 backends |

With 20,000 tables, a failover took 5.2 s and `checkpoint` 162 s.

## Failures where PostgreSQL answers

`STATEMENTS=needless_failures.sql answers_differ.sh …`. Among them, a sort after a window asks for 10 GiB over a table of 65 MB,
and the last two lines keep asyncpg from reading enums and arrays, and from pooling.

## What held

No acknowledged commit was lost, and no password was bypassed. PostgreSQL's regression and isolation suites differed only as
docs/limits.md says, and what they left behind dumped the same after a failover and a restore. TPC-DS at scale 0.1 was right in 99 of 99.

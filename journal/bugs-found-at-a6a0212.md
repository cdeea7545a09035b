# Every known bug, at a6a0212

A record of what was found. The scripts are in [tests/regress](../tests/regress/README.md), and each one's head has its state today.

Each row of the first five tables has scripts that start a cluster and exit 0 only if the system behaves. All were found independently, and run
again before they were listed. **Each folder's report, `journal/report-FOLDER.md`, has the cause, with file and line, and a suggested fix.** Only the one for W2 to W8 has been
built, so treat them as leads. A star marks the worst: data is lost, or an ordinary user meets it, or anyone can do it to everyone.

Most scripts have a control, but none has met a fixed build. One that rejects a right behaviour, or whose set-up a fix rightly refuses, is replaced by one as
strict, checked independently. `OLD`, for C23, is a build of 47bbd8f. W30, B20 and one script of B12 depend on a race, and sometimes pass.

[Later bugs](bugs-found-at-2422e60.md) have a page of their own.

## Nine causes make most of them

| Cause | Bugs | What would end the kind |
|---|---|---|
| A position is taken for a history, a file for the roster, and "not found" for "empty" | L1 L2 L3 L8 L13 L14 W9 C3 C5 C25 | All that is stored names its cluster and history. The bucket is a witness. Absence is proved |
| A copy is given up on the word of a manifest | L4 L5 L6 C6 C7 | Nothing lets go of its copy until the replacement is known to be there, for every kind of object |
| DataFusion's physical optimizer is trusted | W2 to W8, B17 | Our own small rule adds every sort and repartition. The report on sql ends with a prototype: 900 wrong of 20,000 became 0 |
| Other engines were tried on tidy tables | W1 W16 W18 W19 W20 B2 B3 | Random updates over many files and cuts, read with each engine's defaults |
| A session moves although some of its state is not understood | W11 to W14, W28 W29 C2 C15 C22 S3 | In doubt, or on any error, it keeps its backend |
| Commands act as the superuser on what users control | S1 S2 L7 L11 W27 B11 B21 C17 | One safe way to connect; no SQL edited as text; touch only what the command made |
| Alive is taken for working | C8 C9 C23 C26 B19 B20 | A leader, a boot and "All is well" are judged by work done |
| A wait in the gateway has no deadline | C10 B6 B7 B8 B10 B18 | Every wait is bounded, and can be cancelled. Less mechanism, even at a cost in speed |
| Work on a query node that never reaches a checkpoint | C11 C12 C13 C21 | Bounds on depth, and a watchdog behind the checkpoints |

## Confirmed data is lost

| | What happens | Scripts |
|---|---|---|
| L1 ★ | `up` and `restore` count safekeepers by a file. After a crash during `safekeepers replace`, two intact voters of three are sent to a restore, which drops commits that both hold. A node's own older file restores over a live majority | `restore/unfinished_replacement_forces_a_restore` `restore/restore_with_an_older_file_gives_up_commits` `commands/older_cluster_file_gives_up_commits` |
| L2 ★ | Nodes from a snapshot start beside a newer bucket with "All is well". The histories then mix: later commits are replaced by dead rows, and the two views disagree | `pageserver/old_disks_fork_the_buckets_history` `log/histories_without_a_commit_look_alike` |
| L3 ★ | With one manifest missing, `restore` succeeds with an empty database, and the sweep deletes the real one | `restore/lost_manifest_restores_an_empty_database` `restore/old_manifest_restores_an_old_database` |
| L4 ★ | A lost layer is never noticed or put back. `verify` passes, and following the runbook then leaves a cluster that cannot boot | `pageserver/lost_layer_is_not_put_back` |
| L5 ★ | A replica gives up the last good copy for a layer that is lost | `pageserver/takeover_gives_up_the_pages_under_a_lost_image` `pageserver/follower_drops_the_last_copy_of_a_layer` |
| L6 ★ | Retention deletes the layers from which a lost image could be made again | `pageserver/retention_deletes_the_layers_under_a_lost_image` |
| L7 ★ | A failed `import` drops a database that it did not make | `import/import_drops_a_database_it_did_not_make` |
| L8 ★ | A sweep deletes the Parquet of a cluster whose prefix lies below its own | `commands/cluster_sweeps_a_neighbours_files` |
| L9 ★ | `VACUUM FULL` of a catalog beside a rolled-back schema change loses a table. Stock does too; the shim can prevent it | `log/vacuum_full_of_a_catalog_loses_a_table` |
| L10 ★ | Good `ALTER SYSTEM` settings are dropped after one failed start, and then erased | `primary/good_settings_are_dropped` |
| L11 ★ | `bench` advises `--reload`, which drops the user's own `customer` or `booking` | `commands/bench_takes_the_users_tables` |
| L12 | A planned handover, restart or stop empties unlogged tables, which stock keeps | `primary/planned_stop_empties_unlogged_tables` `primary/signalled_leader_empties_unlogged_tables` `primary/abandoned_handover_empties_unlogged_tables` |
| L13 ★ | The store starts once on an empty directory. The manifest later names layers and log that are gone, and the safekeepers trim, with a clean status. **Mend it with C5**, whose obvious fix makes it worse | `log/store_on_an_empty_directory_loses_commits` |
| L14 ★ | A safekeeper with a damaged `progress` and log cuts what it had acknowledged, and votes | `log/safekeeper_without_progress_gives_up_commits` |
| L15 | After a rollback with the machines' memory, a shard that was ahead of the archive adopts the other history if its records look the same and neither has committed | `pageserver/shard_ahead_of_the_archive_looks_alike` |
| L16 | As L15, with one shard and an emptied pageserver, if the last commit is trimmed and the other history has outlived its retention | `log/expired_history_looks_alike` |
| L17 | A manifest from before a sweep is claimed by a follower that was cut off, written again from an old disk, or trusted by the lake's sweep | None: three tests in `bucket/old_manifests` |
| L18 | As L16, if only the other history has committed, and that has expired | None: a test in `bucket/forks` |
| L19 | With the manifest lost and no safekeeper to ask, a pageserver on an old disk writes its own, though the log since has expired, and sweeps the later layers | `pageserver/old_disk_writes_a_lost_manifest_again` |
| L20 | An idle uploader sweeps the layers of another history that has its generation, and adds its own log to that one's | `pageserver/idle_uploader_changes_another_history` |
| L21 | A deletion, or log that the store had refused, is repeated in the bucket that the store comes up on next | Tests of `bucket`, and `pageserver/buckets_are_exchanged_under_load` |
| L22 | `down`, and a `restore` with a safekeeper that is left, add to another history's log | None: two tests in `bucket/exchanges` |
| L23 | A bucket that is exchanged between the look at its manifest and the request gets that log (mended) or deletion (mended in the local store) | `pageserver/bucket_is_exchanged_under_a_request`, `pageserver/bucket_is_exchanged_under_a_deletion`, `pageserver/bucket_is_overwritten_under_a_deletion`. `pageserver/outside_bucket_is_exchanged_under_a_deletion` |

## Wrong answers

| | What happens | Scripts |
|---|---|---|
| W1 ★ | DuckDB counts 5,563 of 10,000 rows after two plain updates. It misreads several deletion vectors in one Puffin file; we can avoid that | `lake/duckdb_applies_the_wrong_deletion_vector` `lake/duckdb_loses_rows` |
| W2 ★ | A sort over a subquery with `OFFSET` keeps other rows: page 2 is empty | `query/outer_sort_changes_a_page` |
| W3 ★ | `ORDER BY … LIMIT` over `UNION ALL` or `ROLLUP` loses its top rows, in some runs | `query/top_rows_of_a_union_are_lost` |
| W4 ★ | After `GROUP BY`, later sort keys are ignored, and rankings are wrong | `query/later_sort_keys_are_ignored` |
| W5 ★ | `count(DISTINCT x)` of nothing is 1 | `query/count_distinct_of_nothing_is_one` |
| W6 ★ | `ORDER BY` a window's result is skipped | `query/order_by_a_window_result_is_skipped` |
| W7 ★ | `LIMIT` changes the values of a window over a window | `query/limit_changes_window_values` |
| W8 ★ | `WITH RECURSIVE … UNION` drops rows that have NULLs | `query/recursive_union_drops_rows` |
| W9 ★ | No node checks whose bucket it has: `latest` answers with another cluster's rows, and a copied layout takes a bucket over | `pageserver/another_clusters_bucket_is_adopted` `pageserver/second_deployment_takes_over_the_bucket` |
| W10 ★ | After `SET LOGGED` or `START WITH` and a handover, a sequence repeats committed values | `primary/altered_sequence_repeats_values` |
| W11 ★ | After a migration and a reconnect, a pooled session runs old PL/pgSQL: 19.49 + 1 is stored as 20.00 | `gateway/new_session_runs_old_plpgsql` |
| W12 ★ | Custom settings with non-ASCII names leak to other sessions, past row security, and corrupt the primary's heap | `gateway/accented_setting_leaks_to_others` `gateway/accented_setting_crashes_primary` |
| W13 | The unnamed statement is parsed again with other types: 100 is stored as 1.4e-43 | `gateway/unnamed_statement_changes_types` |
| W14 | After a reload pooled sessions are not told their settings: dates are misread, and quoting fails | `gateway/reload_is_not_reported` |
| W15 ★ | A tenant's domain named `citext` changes `LIKE` in everybody's views | `security/tenant_type_changes_others_views` |
| W16 | The catalog serves a held-back table under another table's name | `lake/held_back_table_takes_anothers_name` |
| W17 | One commit under a clock that was ahead hides later commits from `read_at` a time and from `restore --to` | `pageserver/clock_ahead_once_hides_later_commits` `pageserver/small_step_of_the_clock_hides_commits` `pageserver/earlier_log_hides_a_large_step` |
| W18 | Other engines read `'infinity'` and all else that overflows as NULL, with no error | `lake/other_engines_read_infinity_as_null` |
| W19 | Other engines skip float NaNs by the files' statistics | `lake/other_engines_skip_nan_rows` |
| W20 | DuckDB's time travel reads an empty table | `lake/time_travel_reads_an_empty_table` `lake/time_travel_before_the_epoch_reads_an_empty_table` |
| W21 ★ | `latest` reads an old position after `ROLLBACK TO`, against the brief's own promise | `query/latest_stays_old_after_a_savepoint` |
| W22 ★ | `verify` exits 0 when the columnar side lacks a table. The fault harness and `import` rest on it | `lake/verify_passes_over_a_missing_table` |
| W23 | `COPY` of a table includes its generated columns, which shifts the fields | `query/copy_has_generated_columns` |
| W24 | Stored settings that change answers are ignored | `query/stored_settings_are_ignored` |
| W25 | 35 other statements differ, in `wrong_answers.sql`: `ROW(a.*) = ROW(b.*)`, doubled UUIDs, `03:00 PM+02` | `query/answers_differ` |
| W26 | 3 documented differences, and 22 answers where PostgreSQL has an error, in the two other lists | `query/answers_differ` `query/array_of_a_domain_has_another_type` |
| W27 | `import` says "equals its source" after it has changed the collation, generated columns or text | `import/import_changes_answers` |
| W28 | A library's configured setting falls back to its default in a pooled session | `gateway/configured_library_setting_is_lost` |
| W29 | Five rare differences of a pooled session; in one it silently becomes another role | `gateway/pooled_session_differs_in_small_ways` |
| W30 | `pg_xact_status` calls a lost transaction committed. Stock does too, but our 08007 tells clients to check | `log/lost_transaction_reads_as_committed` `log/lost_transaction_seen_by_another_reads_as_committed` |
| W31 | A deposed primary whose clocks stood still, as a paused VM's may, answers stale reads | `primary/frozen_primary_answers_a_stale_read` |
| W32 | `available` goes back in time within a session: 809 rows, and then 579 | `query/available_goes_back_in_time` |
| W33 | An index whose extension does not log misses rows after eviction or a handover. rum, bloom and pgvector are right, and the second script keeps them so | `primary/index_that_does_not_log_loses_rows` `primary/extensions_indexes_outlive_eviction_and_failover` |
| W34 | Eight answers of a pooled session that limits.md admits to differ from its own backend's | `gateway/pooled_session_still_differs` `gateway/pooled_session_follows_changes_sooner` `gateway/pooled_session_makes_plans_anew` `gateway/pooled_answers_against_an_invalidated_stock` |

## Security

| | What happens | Scripts |
|---|---|---|
| S1 ★ | `usage` and `checkpoint --compact` run a tenant's function as the superuser | `security/usage_runs_a_tenants_function_as_superuser` `security/checkpoint_runs_owners_function` |
| S2 ★ | `import` makes a source role with no grant the cluster's superuser | `security/import_makes_source_role_superuser` `import/import_runs_a_roles_setting_as_sql` |
| S3 ★ | A user who is thrown out by the documented steps goes on reading and writing | `gateway/thrown_out_user_stays_in` `security/thrown_out_user_comes_back` |
| S4 ★ | Any `Authorization` header takes a stranger out of a node's lobby, and enough of them stop commits | `security/stranger_leaves_lobby_by_health` |
| S5 | One unsigned request takes gigabytes of the local store's memory | `security/stranger_fills_stores_memory` |
| S6 | The analytic endpoint shows what PostgreSQL denies: a partition key by `tableoid`, detached partitions by a view, `GROUP BY` without the right to the equality function | `security/analytic_reads_what_is_denied` `security/group_by_ignores_a_revoked_equality` |
| S7 | `rows-at` lets a dropped superuser in | `security/rows_at_takes_old_password` |
| S8 | `import` puts the cluster's password in its children's environment | `security/import_puts_password_in_environment` |
| S9 | A query node that is cut off takes the superuser's withdrawn password, without end | `security/cut_off_node_takes_a_withdrawn_password` `security/withdrawn_password_works_for_a_minute` |
| S10 | It honours a revoked grant for a minute at `available` | `security/cut_off_node_honours_a_revoked_grant` |

## Crashes and hangs

| | What happens | Scripts |
|---|---|---|
| C1 ★ | The primary ends itself as damaged on a healthy disk: a page's copy is summed, and its original written | `primary/free_space_map_ends_primary` |
| C2 ★ | An error in the shim's report leaves a backend that cannot be killed, or crashes the primary. Any role can cause it | `gateway/failed_report_spins_for_ever` `gateway/failed_report_crashes_primary` `security/long_settings_make_backend_immortal` `security/pooled_role_crashes_primary` |
| C3 ★ | With one old disk, nodes that start a few seconds late leave no primary for good, though nothing is lost | `log/late_witnesses_stop_the_cluster_for_good` |
| C4 ★ | With no fault, both pageservers fill a disk of four times their bound, and exit at every start | `pageserver/pageserver_fills_a_disk_four_times_its_bound` |
| C5 ★ | A lost or damaged manifest stops all uploads, silently | `pageserver/lost_manifest_stops_uploads_silently` |
| C6 | One lost cut, or a damaged head, ends the analytic endpoint for good | `pageserver/lost_cut_ends_analytics_for_good` |
| C7 | `checkpoint --compact` drops an error and waits for ever | `pageserver/compact_hangs_on_a_toast_error` |
| C8 | A leader that cannot work keeps its lease beside a healthy standby, in four ways, mostly with "All is well" | `primary/leader_with_a_hung_disk_stays` `primary/stranded_leader_stays` |
| C9 | One stored setting or prepared lock keeps everybody out for good, or makes `up` kill a healthy cluster | `primary/stored_setting_keeps_everyone_out` `primary/prepared_catalog_lock_keeps_everyone_out` `commands/stored_setting_keeps_the_cluster_down` |
| C10 | A catalog lock in one database takes every turn of the gateway | `gateway/blocked_login_stops_the_gateway` |
| C11 | One timed-out statement breaks time zones for a whole query node | `security/timeout_poisons_time_zones` |
| C12 | Two statements overflow a query node's stack | `security/deep_array_ends_query_node` `security/execute_cycle_ends_query_node` |
| C13 | A statement of 373 bytes, or a large parameter, cannot be stopped and hangs the node | `security/short_statement_hangs_query_node` `security/parameter_blocks_logins_and_cancels` |
| C14 | One role's enum takes every node past its memory, and stops other roles' tables. So did many roles together. Still open: many small roles, beside a database that a new primary cannot count | `lake/small_roles_define_beside_a_locked_database` `lake/locked_database_counts_as_empty` `lake/enum_copies_exhaust_every_node` `lake/small_objects_exhaust_a_node` `lake/many_roles_exhaust_a_node` |
| C15 | Prepared statements fill the gateway's memory | `gateway/prepared_statements_fill_the_gateway` `security/prepared_statements_fill_gateway` |
| C16 | Savepoints up to the memory limit give a session that cannot be ended, and gigabytes of log | `security/savepoints_flood_log_unstoppably` |
| C17 | `import` deadlocks with DDL at its source, and locks that table for everyone | `import/import_deadlocks_with_the_sources_ddl` |
| C18 | Describing two statements that execute each other crashes the primary, as on stock | `security/describe_cycle_forces_failover` |
| C19 | A superuser's record of over 1 GB ends the primary | `primary/huge_record_ends_primary` |
| C20 | One role holds all of a query node's turns or sessions | `security/one_role_takes_all_turns` `security/queries_that_never_yield_hold_threads` |
| C21 | A recursion that only a `LIMIT` ends never returns | `query/endless_recursion_never_returns` `query/recursion_that_may_end_never_returns` |
| C22 | Another session's rolled-back temporary table ends a pooled one | `gateway/anothers_temporary_table_ends_session` |
| C23 | The documented upgrade strands a cluster of 47bbd8f | `commands/upgrade_strands_the_cluster` |
| C24 ★ | Every node aborts at the first log line that it cannot write, so a full disk of logs ends the cluster; and a limit on file size ends a node | `log/full_log_disk_ends_every_node` `query/file_size_limit_ends_query_node` |
| C25 ★ | The same bytes under a new ETag, as after moving the store, stop uploads with "All is well". It is C5's loop | `pageserver/moved_store_stops_uploads` |
| C26 | `handover` ends a working leader when nobody can boot | `primary/handover_leaves_no_primary` |
| C27 | With two safekeepers, the "always safe" emptying of one stops the cluster | `log/one_of_two_safekeepers_emptied` |
| C28 | `reset-password` waits for ever | `security/reset_password_waits_for_ever` |

## Other broken promises

| | What happens | Scripts |
|---|---|---|
| B1 | Seed 840102, worse than documented: eviction takes a bystander's hot layers, and `latest` is refused for 25 s | `pageserver/eviction_takes_a_bystanders_hot_layers` `pageserver/bulk_update_stalls_a_bystander` `pageserver/layers_evict_each_other` `pageserver/idle_bystander_waits_for_a_large_layer` |
| B2 | `checkpoint` exits 0 with a parent or a healthy table unpublished | `lake/checkpoint_returns_before_a_parent_is_published` `lake/checkpoint_returns_with_a_table_unpublished` |
| B3 | A parent with many busy partitions is never published again | `lake/busy_parent_is_never_published_again` |
| B4 | A wide table of one row is never published | `lake/wide_table_is_never_published` `lake/long_value_exhausts_a_worker` `pageserver/page_of_long_values_is_never_imaged` |
| B5 | Databases that are copied and dropped stop all deletion | `pageserver/copied_databases_stop_retention` |
| B6 | A crowd at a row holds up bystanders for 23 s | `gateway/crowd_holds_up_bystanders` `gateway/crowd_delays_bystanders` `gateway/crowd_delays_bystanders_that_look_like_it` |
| B7 | With a timeout of 200 ms, statements take 27 s | `gateway/queue_outlasts_statement_timeout` |
| B8 | Cancel and terminate miss a session that waits, and its `DELETE` commits | `gateway/signals_miss_a_waiting_session` `gateway/cancel_by_real_pid_misses_a_waiting_session` |
| B9 | A pid from `pg_stat_activity` ends another session | `gateway/listed_pid_hits_a_stranger` `gateway/stale_pid_hits_a_stranger` `gateway/pid_after_a_new_password_hits_a_stranger` `gateway/last_old_backend_takes_the_rest_along` |
| B10 | Our own waits fire the timeouts for idleness | `gateway/busy_session_is_ended_as_idle` |
| B11 | An interrupted `import` leaves half a database | `import/import_leaves_half_a_database` |
| B12 | An interrupted restore cannot be run again | `restore/interrupted_restore_to_cannot_be_run_again` `restore/interrupted_copy_cannot_be_run_again` `restore/interrupted_restore_is_refused` |
| B13 | `down` kills a stranger's process | `commands/down_kills_a_stranger` |
| B14 | Silent logins keep clients out of the gateway | `security/silent_logins_keep_clients_out` `security/flood_of_logins_keeps_clients_out` |
| B15 | A role fills the server's log below the reserve | `security/role_fills_log_below_reserve` |
| B16 | Many small lockers get a bystander ended | `security/many_small_lockers_end_bystander` |
| B17 | `CASE` and `AND` do not protect as documented, and a plain `UNION ALL … ORDER BY` is refused: `needless_failures.sql` | `query/answers_differ` `query/case_does_not_protect_a_nested_subquery` |
| B18 | A queued request begins long after its client has gone, checked and tried again: a payment is made twice | `gateway/request_of_a_gone_client_is_begun` |
| B19 | "All is well" for three minutes while the bucket takes nothing | `pageserver/failing_bucket_is_all_well` |
| B20 | With several shards the status overstates what a restore reaches | `pageserver/status_overstates_what_the_bucket_holds` |
| B21 | `verify`, `usage` and `checkpoint --compact` need the founding password | `commands/commands_fail_after_password_change` |

## Found since

| | What happens | Scripts |
|---|---|---|
| B25 | `checkpoint` exits 0 with a table that cannot be written. Contradiction 8 of the promises | Tests of `analytic` |
| B26 | A cut has a transaction in one table and not in another that is held back. Contradiction 9 | `lake/a_cut_has_half_a_transaction` |
| B34 | Since B26's fix, healthy tables are refused to other engines for as long as DDL and a large load go on | Tests of `analytic/ties` |
| B35 | Since B26's fix, the publisher's memory grows with every new file while a table fails or no cut is published | A test of `publisher` |
| B27 | `available` waits for a table, in a block or a session that has read a later position. Contradiction 10 | `query/available_waits_for_a_table` |
| C29 | `restore --config` with a file from before a safekeeper was replaced succeeds, and the cluster never starts. Found by the promise check, seed 2701 | `restore/restore_with_a_file_from_before_a_replacement` |
| B22 | The status counts a safekeeper that is no member, and calls a working cluster an outage. Found by the promise check | A unit test of the monitor |
| B23 | `handover`, run again at once after it was interrupted, fails with "no primary leads". Found by the promise check, seed 2801 | A test of `failover` |
| C30 | Since L5's fix, a replica whose log is gone waits for ever for a lost layer that it cannot make either | `pageserver/replica_waits_for_a_layer_it_cannot_make` |
| B24 | A lost deletion vector of a table that goes on changing is not mended. `verify` passes, and a query node that starts afterwards cannot read the table. Found by the promise check, seed 290393 | `pageserver/lost_deletion_vector_is_never_mended` |
| B30 | A replica that has the last copy of many lost layers never puts them back while the uploader keeps publishing | A test of `pageservers` |
| B31 | A table with a lost file cannot be read until two more cuts have come, which may be a minute apart. Found by the promise check, seeds 290306 and 300601 | Tests of `images` |
| B32 | A lost file of Iceberg's metadata is never written again while its table stays as it is. Other engines cannot read the table, and `verify` passes | Tests of `exactness`. `lake/verify_skips_a_held_back_tables_metadata` `pageserver/unreadable_metadata_holds_up_compaction` `lake/verify_skips_an_earlier_cuts_metadata` |
| S11 | A query node that is paused with its clocks while `REVOKE` waits, and goes on in an outage, honours the revoked grant at `available`. Found by the promise check, seed 290395 | `security/paused_node_honours_a_revoked_grant` `security/node_whose_clocks_all_stood_honours_a_revoked_grant` |
| C31 | A backend whose connection is reset on the gateway's side alone keeps its transaction and its locks for two hours. Found by the promise check, seed 290301 | `gateway/one_sided_reset_keeps_locks` |
| W35 | A result column has another type modifier or row type than PostgreSQL's. Found by the check of W26 | `query/some_results_are_described_otherwise` |
| W38 | In binary, a composite or a table's row names its fields' base types and not their domains, and asyncpg cannot read it. So did rows with no named type | A test of `analytic`, and `query/unnamed_row_names_base_types` `query/rows_of_one_column_name_other_types` |
| W39 | A parameter that takes a domain's type, as in `lag(price, 1, $1)`, is neither rounded nor checked | A test of `analytic` |
| W43 | Unnamed rows of different fields in one column, as by `CASE` or `UNION`, are all read as the first: an integer prints as a date, a field is dropped, JSON has other keys. Found in mending W38 | Cases in `analytic/corners.sql`, and `analytic/rows.txt` |
| W44 | A literal or parameter with `COLLATE` is taken for `text`, so it compares otherwise with `citext` and `char(n)`. Found in mending W38 | Cases in `analytic/corners.sql` |
| W45 | Some statements are answered that PostgreSQL rejects for want of a type, and a parameter that is used twice may get another type. Found in mending W38 | `analytic/parameters.txt`, cases in `analytic/corners.sql`, `query/rows_that_postgresql_cannot_type_are_answered` `query/untyped_values_are_compared` `query/parameter_is_typed_out_of_turn` `query/untyped_value_in_a_rare_place` |
| W47 | A parameter that is used in a window and in a later clause takes its type from the window, so `OVER (ORDER BY k / $1) ... WHERE price > $1` divides as integers. Found in mending W45 | A case in `analytic/corners.sql`, and `analytic/parameters.txt` |
| B69 | `at BETWEEN $1 AND $1 + interval '1 day'` is refused. Found in mending W45 | Cases in `analytic/corners.sql` |
| B70 | A bare `NULL` or literal in a grouped or sorted side of a `UNION` is taken for `text`: mostly a refusal, and beside `citext` or `char(n)` a wrong answer. Found in mending W45 | Cases in `analytic/corners.sql` |
| W48 | An aggregate in a named window that no call uses does not make the query a grouped one. Found by the check of W45 | Cases in `analytic/corners.sql` |
| C40 | Since W45's fix, nested windows that inherit from others take exponential time to prepare. Found by its check | A test of `analytic` |
| B71 | A column that a query names but never scans takes no privilege, so `SELECT EXISTS (SELECT secret FROM t)` is answered where PostgreSQL denies it. None of its values shows. Found by the check of W45 | A test of `analytic` |
| W40 | The first superuser's login to a query node that is 2 s behind keeps the stored settings from before, such as the time zone. Found in checking a test | `query/login_that_is_behind_keeps_old_settings` |
| B42 | After `ALTER TYPE` of an enum, a prepared statement with a parameter of it fails on the analytic endpoint for the rest of its session | A test of `analytic` |
| B28 | Since S10's fix, `available` is refused at once if the majority is lost after a minute without a primary | A test of `analytic` |
| S12 | Since B28's fix, a query node can take a lease without a withdrawal that then returns. Found by the check of B28 | `security/withdrawal_in_a_lapse_is_honoured` |
| C35 | A role passes its share of definitions while it holds its types locked. Found by the check of C33. | A test of `analytic`, and `lake/locked_types_pass_a_roles_share` |
| C38 | Since C14's fix, a definition waits a second for each database that another role holds locked, and `CREATE DATABASE` can hang on `rows-at`. Found by the check of C14 | `lake/locked_databases_hold_up_definitions` `query/create_database_hangs_in_the_past` |
| B47 | Since C14's fix, one who makes many roles can have every ordinary role's definitions refused | `lake/many_roles_use_up_the_reserve` |
| B29 | Since S10's fix, `DROP DATABASE` waits behind another session's withdrawal of rights | A test of `analytic` |
| C33 | Since C14's fix, a role's definitions fail or wait while it drops or changes a type in another session | A test of `analytic` |
| B40 | A direct client whose commit is held when its term ends can lose its connection without 08007. Found by a test of `gate` | A test of `gate` |
| B46 | A worker that gets little of a core is taken for a frozen one, so its job neither ends nor is blamed. Found by a test of `node` | A test of `node` |
| B50 | A busy publisher replaces the lake's head in another history's bucket. Found in checking L20 | `lake/busy_publisher_replaces_another_historys_head` |
| B57 | A node that has seen another history's head takes no more cuts, though the right bucket is back. Found in checking B50 | None: a test in `bucket/exchanges` |
| B61 | `down` gives up on a bucket whose log takes long to list. Caused by the fix of L22 | None: a test in `bucket/restore` |
| C36 | A peer that hears nothing, but whose packets still arrive, can keep its locks. Caused by B36's fix, and found by C32's test | `gateway/peer_that_hears_nothing_keeps_locks` `gateway/reader_that_lost_packets_twice_is_ended` |
| C32 | A backend whose peer's machine vanishes just before a reply keeps its locks for 15 minutes. Found in checking C31 | `gateway/peer_that_vanishes_before_a_reply_keeps_locks` |
| C34 | Since W34's fix, a library that cannot be loaded keeps everyone from logging in | `gateway/broken_library_keeps_everyone_out` |
| W37 | A pooled session's function fails because another session gave one of its records other types. Found in checking W34 | A test of `gateway` |
| C37 | Any command can crash as it exits, after its work is done. Found by a test of `gateway` | A test of `command` |
| B49 | Since W34's fix, a pooled session gets the parser's notices on an inlined SQL function twice, and its syntax error without a context | A test of `gateway` |
| B44 | A reply that is held in its backend after a notice or a Flush is lost without 08007. Found in checking B40 | A test of `gateway` |
| B33 | Since W34's fix, a terminated session may stay in `pg_stat_activity`, for good if its client does not read | A test of `gateway` |
| B36 | Since C32's fix, a slow reader whose window closed on lost packets is ended, though it answers | `gateway/slow_reader_that_lost_a_packet_is_ended` |
| B37 | A `restart` that is interrupted between a node's stop and its start refuses to run again | A test of `failover` |
| W36 | `import` says "equals its source" of a large materialized view that is half from before a refresh, or of tables whose schemas were swapped. Found by the check of W27 | Tests of `operating/importing` |
| S13 | An index that is made during an `import` runs its function at the source as the role that reads. Found by the check of S2 | `security/index_made_during_an_import_runs_at_the_source` |
| S14 | A view that takes a large table's name during an `import` runs its owner's code at the source as the role that reads. Found by the check of S13 | A test of `operating/importing` |
| S15 | A table that takes a sequence's name during an `import` runs its owner's code at the source as the role that reads. Found by the check of S14 | A test of `operating/importing` |
| S16 | So does one that takes the name of an extension's table. Found by the same check | A test of `operating/importing` |
| W42 | `import` builds an index without the database's stored time zone, and the copy gives other rows. Found by the check of W27. | `import/import_builds_an_index_under_other_settings` |
| S17 | The second fix of W42 showed a role that may only write a table its rows during an `import`. Found by its check, and that fix was taken out | A test of `operating/importing` |
| W46 | `import` gives an extension's table another's rows if its name passes and comes back, and none if it is reloaded as the import begins. Found by the check of S16 | A test of `operating/importing` |
| B60 | Since the fixes of S15 and B54, `import` fails on very many sequences, a standby's unlogged sequence, or an extension's exclusion constraint. Found by their check | Tests of `operating/importing` |
| B56 | `import` replaces a database called `..` that is not empty, and then fails. Found by the check of L7 | A test of `operating/importing` |
| B54 | Since the fixes of S13 and S1, `import` refuses ordinary sources. Found by their check. Two kinds of four are mended | Open: `import/import_refuses_ordinary_sources` |
| B59 | `reset-password` to the same password ends the superuser's pooled sessions at the next failover. Found by the promise check, seed 320205 | A test of `operating`, and `security/reset_password_ends_pooled_sessions` |
| B41 | `usage` fails while a database is half dropped | A test of `operating/authority` |
| B43 | `restart` fails after two minutes if a change of safekeepers was interrupted. Found by the check of B37 | A test of `failover` |
| B38 | With pageserver disks of 64 MB and a store of 2 to 5 s, large updates in a row can have a bystander's `latest` refused after 5 s | Seed 290603 of the promise check. A test of `pageservers`. `pageserver/updates_in_a_row_outrun_a_slow_store` |
| B48 | `checkpoint --compact` waits for ever on a layer or a data file whose every read gives an error. Found by the check of B32 | Tests of `bucket`, and `pageserver/unreadable_layer_holds_up_compaction` |
| B39 | With pageserver disks of 64 MB and a store of 2 to 5 s, large updates in a row can use up a query node's memory for changed rows. A read of that table then waits about 30 s and fails with 53200 | The same seed, and a test of `analytic`. Also `lake/updates_over_a_vacuumed_table_fill_a_tail` |
| B55 | With pageserver disks of 64 MB and a store of 2 to 5 s, a table cannot be read at `latest` two minutes after the last of many large updates. Found by the promise check, seed 290603 | Open: `pageserver/updated_table_falls_ever_further_behind` |
| B62 | In the same setting a bystander's `latest` is now and then refused, since a follower has kept nothing of a new layer. Found by the same seed | Mended: `pageserver/follower_keeps_nothing_of_a_new_layer`. The seed's refusal was never traced to that cause |
| B66 | With a pageserver disk of 32 MB, the publisher calls a file of its own missing, and holds the table back. Found by the check of B65 | Tests of `lake`, and `lake/file_on_its_way_is_called_missing` |
| B65 | After a large layer is evicted, the next change of the catalogs makes every table's `latest` wait for the store | A test of `pageservers`, and `pageserver/catalog_change_waits_for_evicted_layers` |
| C39 | A read of such a table's past gets no reply for two minutes. Found by the same run | A test of `analytic` |
| B64 | Since C39's fix, `verify` and the end of `import` give up on a table that takes over 5 minutes to reach the position. Found by the check of C39 | A test of `analytic`, and `lake/verify_gives_up_on_a_slow_table` |
| B67 | `reset-password` reports success for a password with certain Unicode characters, which then does not log in. Found by the check of B59 | A test of `operating` |
| B68 | `checkpoint --compact` succeeds without imaging a table that took over 10 s to publish. Found by CI on a busy machine | A test of `images`, and `pageserver/compaction_leaves_out_a_slow_table` |
| B72 | Since L3's fix, a local store whose disk is full deletes nothing until it is given room. Found by the check of L23 | `pageserver/full_store_deletes_nothing` |
| B73 | A grant on `tableoid` alone is not honoured by the analytic endpoint. Found by the check of B71 | `query/grant_on_a_system_column_alone` |
| B75 | A read of the past whose rights cannot be confirmed is refused only once the position has been opened, long after `max_wait`. Found by the promise check | `query/refusal_waits_for_the_past` |
| B45 | Of several bad values, the analytic endpoint can report another than PostgreSQL. Found by the generated queries of the seeds 7322000..7370000 | `query/another_bad_value_is_met_first` |
| B51 | `restore --to` a time fails if a later object is damaged, and names no position. Found by the check of W17 | A test of `bucket/past` |
| B52 | A constant behind a `FILTER` that no row passes fails where PostgreSQL answers. Found by the check of B45 | Cases in `analytic/corners.sql` |
| B63 | In binary, an array that has lost its nulls lacks the flag that PostgreSQL still sets. Found in mending W38 | `query/slice_lacks_its_flag_for_nulls` |
| B53 | Since W40's fix, `ALTER SYSTEM` fails once wraparound has stopped all writes. Found by the check of W40 | A test of `analytic` |
| W41 | After 1,024 further steps of the clock, a time that came twice is answered with a commit that is stamped later. Found by the check of W17 | A test of `bucket/past` |
| W57 | `SERIALIZABLE` on the analytic endpoint takes no part in the primary's checks for conflicts. Found by independent testing | `query/serializable_report_sees_no_serial_order` |
| W68 | Other engines compare `jsonb`, ranges, composites and network addresses by their text. Found by the check of W50 | `lake/other_engines_compare_json_as_text` |
| W71 | A constant that is carried into a left join makes up a row. Found by an independent reading | In the suite: `planner.sql` |
| W79 | After `ALTER TYPE`, a view over a function's composites reads a neighbouring field. Found by independent testing, as were the next six | `query/view_reads_a_neighbouring_field` |
| W80 | A view answers otherwise than its own query, in three constructs | `query/view_differs_from_its_query` |
| W81 | An outer column in a `ROLLUP` becomes null, and `IN` compares cast rows as records | `query/outer_key_of_rollup_and_cast_rows` |
| L43 | `backup` deletes others' files in four folders of its destination | `restore/backup_deletes_others_files` |
| S18 | A cluster from a backup no longer insists on TLS on loopback | `security/restored_backup_drops_tls` |
| C44 | A backup of a stopped cluster ends the store of the cluster that has come up meanwhile | `restore/backup_kills_a_running_store` |
| C45 | With an `@` in the configured password, the cluster does not come up | `commands/password_with_an_at_sign` |
| C46 | A deletion of hundreds of objects fails for ever. Found by the check of the promises | `pageserver/many_objects_are_never_deleted` |
| L44 | With addresses edited for the next start, `down` discards unlogged rows unasked. Found by independent testing, as were the next two | `commands/down_goes_by_edited_addresses`, `commands/down_goes_by_another_nodes_file` |
| S19 | While a query node is moved, its old process honours a revoked right | `security/moved_node_shares_a_lease` |
| B104 | `restore --dry-run` withdraws the note of a clean stop | `commands/dry_run_withdraws_a_clean_stop` |
| W85 | `backup` takes a paused cluster for a stopped one, and succeeds without its last commits. Found by independent testing | `restore/backup_of_a_paused_cluster_is_short` |
| W75 | `import` multiplies a schema's `money` constants. Found by independent testing, as were the next three | `import/import_multiplies_money` |
| W76 | On 18, other engines read an infinite interval as a finite one | `lake/infinite_interval_is_finite_in_iceberg` |
| W77 | On 18, some inputs and casts are read as 15 reads them | In the suite: `validity.sql` |
| B99 | On 18, a statement that waits for a page cannot be cancelled | `primary/wait_for_a_page_ignores_a_cancel` |
| L46 | `restore --config` takes a copy of the cluster in `--dir` for the cluster itself. Found by the check of L31 | `restore/restore_takes_a_copy_for_the_cluster`, `restore/restore_counts_a_copys_directories` |
| B107 | `verify` fails beside writers where serializable is the default level. Found by the check of W57 | `lake/verify_inherits_serializable` |
| B108 | A lone `GROUP BY` or `count(DISTINCT)` fails with 53200 where it should spill. Found by independent testing | `query/grouping_fails_where_it_should_spill` |
| B117 | A query hangs when the room for spills runs out. Found by independent testing | `query/failed_spill_hangs_a_query` |
| B89 | A backup from before the last restore cannot take the bucket's place. Found by the check of backups | `restore/older_backup_cannot_take_the_buckets_place` |

Later bugs that were mended at once have their tests in the suite, and are listed only in [the journal](bugs).

## Admitted or suspected

Each is to be reproduced and mended, or shown not to be a bug. "A" numbers are rows of [the list of admitted bugs](report-known-bugs.md), which has all that the project's documents and journal admit.

| | Class | What | See |
|---|---|---|---|
| U1 | Loss | A rollback of one safekeeper with no witness, once the bucket, query nodes and gateways count too. Mended by the rule for disks that go back. `log/rollback_with_no_witness` | A1 |
| U2 | Loss | A loss of power together with damage to a safekeeper's last half second. Fixed: `log/loss_of_power` | A2 |
| U3 | Wrong | Parallel queries' mapped segments have no checksum | A13 |
| U4 | Wrong | A correlated `unnest … LIMIT 1` gives any element; a freed placeholder gives another library's value | sql, seen; gateway, suspicions |
| U5 | Security | Connection limits are not applied on query nodes, or to sessions already pooled; as root, creation follows links in a directory that `postgres` owns. Mended: `primary/connection_limit_is_not_applied` `security/creation_follows_links` | A49, A22; security, suspicions |
| U6 | Crash | A panic or gigabytes in the catalogs end or hold up both pageservers; a cut's frame is written without the bound by which it is read. `query/catalog_writes_hold_up_latest`. Open: `query/many_objects_hold_up_latest` | A31, A32; columnar, from reading |
| U7 | Crash | No boot with over 4 GB of multixacts, or a very old prepared transaction; a plain role's commit record of 1 GB; a login on a dead connection. Mended: `primary/login_waits_on_a_dead_connection` | A16, A23; log and security, suspicions |
| U8 | Crash | Never traced: a DataFusion hang, "inner future panicked", a local store that ended silently, a stall of 10 s at 15,000 a second, and silences of 40 and 20 s | A40, A15, A17; sql; columnar 5; `query/query_out_of_memory_hangs` |
| U9 | Promise | Positions in retention that cannot be read; `down` misses an orphan; a healthy cluster logs "a value lacks some of its chunks". Mended: `query/dropped_database_has_no_past` `commands/down_misses_a_paused_orphan` | A29, A35, A53; columnar |
| U10 | Promise | Not bounded: storage of tables that a failover cut off, term history, logs, a container's memory, foreseen rows of a lost transaction, the publisher's rest. `primary/failover_leaks_a_tables_storage` and `log/term_history_is_bounded` pass | A19, A12; columnar, from reading |
| U11 | Checks | Eased or lenient: e08ce48, c831b1b, the excused PANIC, the ignored SIGXFSZ, probes that allow any error, the tolerances of the differential tests, `bench` passing when every comparison failed, plan 840102 with no test. [Mended](bugs/U11-lenient-checks.md) | KNOWN.md B, A38; command, suspicions; admitted 10 |
| U12 | Checks | No automatic test of power loss (a loop mount can do it), of several gateways, or of eviction's rules for visibility bits and upsert tokens. [The last two now have tests](bugs/U12-missing-tests.md) | A58, A18; log, what held |
| U13 | Promise | The gateway "neither stalls nor collapses". But `pgbench -M prepared`, with transactions of several statements on hot rows, makes 1,100 a second with 2,000 clients and 14,000 with 64, and 700 sessions sit idle in a transaction. `-M extended` keeps 95%. Probably a client's thread waits in the queue to prepare while its other sessions hold locks. Open: `gateway/prepared_clients_collapse` | B6, B7 |

Not bugs: the 32 s beside 3 million subtransactions was the load's own backlog, and stock slows alike (log, item e). The brief's 40,000 a second and 12 TB
are missed, and the README must go on saying so. Resharding and PostgreSQL 18 were never built.

## What held

The commit path and the core of the columnar view. No acknowledged commit was lost to kills, pauses, partitions, empty disks or simulated loss of power alone, and
no reply left early. Neither endpoint was stale or wrong at any position under those faults. No dump differed from stock PostgreSQL's after wipes and restores,
while the bucket kept its objects. No password was bypassed. Each report ends with the counts. **Take care to keep it so while mending the rest.**

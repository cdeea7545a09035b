# Tests that can fail

An audit at 6473b158 found checks that accepted a hang, any failure or any refusal, and tests that had been eased. This lists each change, so that it can be checked. They were [checked independently](882-the-changed-tests-checked-independently.md), and that led to the last changes.
All were run on 6473b158, or with the fix of C880, at a load of 150 to 210.

## The runner

| | Before | Now | Seen to fail |
|---|---|---|---|
| An open bug's script that hangs | Passed after 180 s | Is an error after 900 s, as a mended one is | On a program that hangs |
| The limit | Waited for the script's exit trap, for good | Kills after 5 s more | The same: 7 s, for a limit of 2 |
| A Rust test that hangs | Ran until CI's limit | Is ended after 30 minutes, with its nodes | On a test that parks, and has a detached child |
| The summary | Omitted `CI: no` | Counts it | |
| `CI: no` on a loss, a wrong answer or a hole | Was allowed, for 118 scripts | Fails `run --check`. Seven such scripts without an id run too | |

## Refusals

| Test | Before | Now |
|---|---|---|
| `lib/same.sh` | 0A000 anywhere excused the session | Every other statement must end as on PostgreSQL, in a session where just the refused ones fail |
| `lib/compare.sh` | The same | The same |
| `temporary_table_takes_what_postgresql_refuses`, `temporary_table_forgets_an_indexs_name` | Had that mistake in their own words | Use `lib/compare.sh`, and their control must be answered |
| `functions_literal_is_reread_in_another_zone` | 0A000 excused both calls | Only the second |
| `catalogs_are_read_beside_a_temporary_table` | One line's first statement was refused, for a table with no column, so it never met its case. The stricter comparison showed that | That table has a column |
| `cutover_passes_a_row_that_changed_unseen` | Passed on any failure of `cutover` | Requires the words, and has a control that must be let through. All three cases now fail on a `cutover` that always dies |
| `cutover_brings_back_withdrawn_rights`, `cutover_loses_rows_of_an_extensions_table`, `import_deadlocks_with_the_sources_ddl`, `cluster_sweeps_a_neighbours_files`, `older_cluster_file_gives_up_commits`, `down_misses_a_paused_orphan`, `creation_follows_links`, `verify_passes_a_bucket_that_went_back`, `verify_passes_over_a_missing_table`, `store_on_an_empty_directory_loses_commits`, `lost_layer_is_not_put_back`, `old_disks_fork_the_buckets_history`, `second_deployment_takes_over_the_bucket`, `copy_of_own_database_is_lost`, `short_file_lets_a_handover_empty_unlogged_tables`, `earlier_index_that_does_not_log_loses_rows`, `backup_in_the_buckets_place_stops_short`, `backup_of_a_paused_cluster_is_short`, both `restore_…leaves_the_old_one_committing`, both `restore_passes_a_lost_layer_for_…` | Passed on any failure of a command | Require its words. `older_cluster_file_gives_up_commits` and `verify_passes_a_bucket_that_went_back` take no refusal at all |
| `planned_stop_empties_unlogged_tables`, and the open `going_on_beside_an_old_disk_loses_a_commit` and `false_word_on_destroyed_safekeepers_loses_a_commit` | The same | That failure is one of the set-up |

## Restored, or made stricter

| Test | Before | Now |
|---|---|---|
| `updated_table_falls_ever_further_behind` (open) | The set-up waited 120 s, and the cut-off counted as the bug | 30 s again, and 57P03 there is the bug. After the update any 57P03 is retried for the 120 s, where only one message was |
| `many_objects_hold_up_latest` (open) | Was cut off | Runs to its end, in 251 s. 57P03 after two minutes in its set-up is the bug |
| `kept_literal_is_read_anew` | Autovacuum off for the drivers' part | Unchanged. The open `drivers_now_is_refused_beside_autovacuum` runs it with autovacuum on, and takes only B293's refusal for the bug |
| The promise check's minute | DuckDB read only `@cut` | `--snapshots` |
| `crowd_delays_bystanders_that_look_like_it` | Mended, and not in CI | Open with a race, in CI |
| `answered_begin_hides_an_older_now` (W293) | A copy by watermark with a margin of 50 ms, not in CI | The same load. A transaction whose `BEGIN` was answered must be in `pg_stat_activity`, unless its `now()` is later than the look. No margin, and at least 20 are judged. On a23a7ec4, which has the bug, 296 of 381 were hidden |
| `pins::long_readers_writers_and_builds…` | 120 s for each step | 120 s for all. It took 25 and 28 |
| K18's edited OID | Was dropped | The open `role_is_edited_to_a_dropped_ones_oid` |
| `totals::a_repeated_aggregate_reads_only…` | Any of four counts | Each must be one of those, and the update is repeated until the count is the exact 140 |
| `lost_zone_is_never_mended` | 25 s after the zone's loss | The promised 10. Its other four waits keep 25 |
| `contrib_extensions_come_over` | Every extension of the machine but some | The same ones, by name |
| `admission::long_computations_keep_nobody_out` | 4 places, for 12 busy cores. Its `renice` does nothing, since each backend is a session | 47 places. What it hid is the open B882 |
| L70's and W290's scripts | Needed a build of an earlier release, so CI left them out | Unpack what that release stored. They fail on 2422e60 and e56d42f9 |
| `extensions_indexes_outlive_eviction_and_failover`, `frozen_primary_answers_a_stale_read` | Could not be set up if a process had ended before its signal. The first did so once in four runs | Pass over such a process. Their faults and checks are the same |
| New | | Chaos plan 18, which is plan 11 on PostgreSQL 18, and `running_cluster_of_the_last_release_is_upgraded` |

## The promise check's minute failed in the first whole run

It ended as incomplete, with no promise broken: it had struck no node. Its first recovery took 69 s, of which 64 passed between two of the check's own steps.
The check finds each node's processes by reading all of `/proc`, once for each node, and the machine had thousands. In the queue it now has a namespace of processes, as the scripts have.
Its seed, faults and limits are the same. Its recoveries then took at most 2.3 s at a load of 120, and six episodes fitted in the minute. **The first guess, that the cluster recovered slowly, was wrong.** This change was not checked independently.

## Not done

- CI still allows `status` 10 s for the promised 2, and leaves out `lost_zone_with_its_app_servers`. Both need a machine that is not starved.
- The three tests that came to accept 0A000 for rows (f2d2abd8, 4930edd0, eb2c8f27) still do. The promise allows that refusal.
- U13, B62, B154, L455 and the known issues without an id have no open script.
- A script with `# Race:` still passes whether or not it shows its bug. It now fails if it hangs.
- The eviction test and the chaos seeds keep their places, since more would ease them. The roll call's race, the zone's 29 s and the late handover were not traced.

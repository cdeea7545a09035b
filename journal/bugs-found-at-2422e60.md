# The bugs that were found at 2422e60 and since

A record of what was found. The scripts are in [tests/regress](../tests/regress/README.md), and each one's head has its state today.

Each row has scripts that start a cluster, run a control, and exit 0 only if the system behaves. Most were written independently of the code, and the others with a fix.
A star marks the worst. CI runs the scripts of the starred rows, and of L, W and S.
A row says what was found, and [the known issues](../docs/known-issues.md) what is left. An older id, or one with K, stands for something that was admitted at 2422e60.

A script that needs an earlier release takes it from `$RELEASES/COMMIT/tidemark`, and is left out without that. So is one that needs [Spark](../tests/regress/python-spark), without `SPARK=1`.

## Eight causes make most of the worst

| Cause | Bugs | The rule that would end the kind |
|---|---|---|
| An address, a name or a node's file is taken for an identity | W112 L52 L63 L69 C52 C56 S25 B176 | Each connection says which cluster, epoch, node and shard it wants, and any other refuses. The roster and the bucket outrank a file, and a newer layout an older |
| What is not known is taken to be well | L53 L58 L60 L61 L62 L67 L68 B155 C49 C51 | Silence and errors are a value of their own. Exit 0 and "All is well" need proof. Nothing that safety rests on reads a status page |
| A disk is believed for what no checksum covers | L49 L51 W117 L64 | Sums and sizes live apart from what they check. A log is held against its terms. A copy is made at one position |
| A copy goes while it is still needed | L54 L55 L65 L66 | Nothing lets go until the replacement has been read back. A long reader holds what it reads, or looks again |
| `--follow` believes that it matches its source | L50 L57 L59 W124 W125 S22 C48 | A change touches exactly the rows that the source's did, or it stops and says why. Writers get in only after a comparison |
| Rights are kept by a list of what may have changed | S20 S21 S23 W129 | Deny unless proved: an object is used in the past only if it, and all that it depends on, is as it is today. Check where PostgreSQL runs it |
| The engine answers what it has only nearly understood | W116 W118 W119 W122 W128 B166 | In doubt the row store answers, and a refusal is never forgotten. Generated queries are compared three ways: primary, engine and row store |
| Iceberg's metadata says more than is true | W114 W115 W120 W121 W123 | A type claims only the digits that it needs. What would be misread fails. One statement gets one cut |

## Confirmed data is lost

| | What happens | Scripts |
|---|---|---|
| L49 ★ | A copy of the session's own database takes commits, and after a failover nobody can log in to it | `primary/copy_of_own_database_is_lost` |
| L50 ★ | `--follow` applies `TRUNCATE` with `CASCADE`, and empties tables that the source kept | `import/follow_truncates_a_table_that_the_source_kept` `import/follow_truncates_along_a_key_that_is_not_enforced` |
| L51 ★ | A zeroed, short or missing file of the leader is believed. `VACUUM` or `INSERT` then destroys committed rows | `primary/failing_disk_of_the_primary_loses_rows` `primary/cut_or_missing_file_of_the_primary_loses_rows` |
| L52 ★ | `restore` asks only the safekeepers in its file. It gives up commits that the real ones have, and does not fence them | `restore/restore_overlooks_the_old_safekeepers` |
| L53 ★ | `down` exits 0 without its upload, and so does a second one | `commands/down_succeeds_without_its_upload` |
| L54 ★ | `reshard` deletes the last copy of a table whose object is damaged. A lost image is not made again after a split | `pageserver/split_gives_up_the_last_copy_of_an_image` `pageserver/lost_image_is_not_remade_after_a_split` `pageserver/shared_image_that_both_shards_lost_is_not_remade` |
| L55 ★ | A long restore reports a false loss beside a running cluster or backup, and its advice makes a broken copy | `restore/restore_to_loses_merged_layers_under_it` `restore/restore_to_fails_beside_a_split` `restore/restore_from_fails_beside_the_next_backup` `restore/restore_to_outlasts_the_next_backup` |
| L56 ★ | The source takes `--follow` for its synchronous standby, and loses a commit | `import/follow_stands_in_for_the_sources_synchronous_standby` |
| L57 ★ | One followed `DELETE` removes every row whose key overlaps | `import/follow_deletes_rows_whose_keys_overlap` |
| L58 ★ | A second `cutover` succeeds with no comparison. New rows of an extension's table are left behind | `import/second_cutover_passes_without_comparing` `import/cutover_loses_rows_of_an_extensions_table` |
| L59 | `--follow` skips the commits of a source that was put back from a snapshot | `import/follow_skips_commits_of_a_source_that_went_back` |
| L60 ★ | An upgrade, or the stop of a slow leader, drops unlogged rows unasked | `commands/deployed_upgrade_is_a_failover` `commands/upgrade_drops_unlogged_rows_that_came_late` `primary/stop_of_a_slow_leader_empties_unlogged_tables` |
| L61 | One machine goes back with its memory and a commit is lost. Nothing stops when those who have it answer | `log/machine_that_goes_back_with_its_memory_loses_a_commit` `log/lost_commits_stop_no_writes` `log/gateway_that_knows_better_stops_no_writes` `log/machine_goes_back_while_all_who_know_stay_away` `log/restarted_pageserver_stops_no_writes` `log/pageserver_that_forgot_stops_no_writes` |
| L62 | Machines that go back acknowledge commits on a fork | `log/machines_that_go_back_acknowledge_on_a_fork` `log/machines_go_back_while_the_store_stays_away` |
| L63 | One disk from a smaller cluster outvotes two sound ones | `log/disk_from_a_smaller_cluster_loses_a_commit` `log/growth_that_the_bucket_missed_loses_a_commit` |
| L64 | Two disks cut a damaged last group, which they could mend from each other. A gain in speed brought this | `log/damaged_last_group_is_cut_on_two_disks` |
| L65 | `restore` gives up commits that a surviving safekeeper or pageserver has | `restore/restore_gives_up_what_the_survivors_have` `restore/restore_leaves_out_what_pageservers_have` `restore/restore_keeps_what_running_pageservers_have` `restore/restore_cuts_pageservers_layers_at_one_position` |
| L66 | A lost change layer is not made again from the archived log | `pageserver/lost_changes_are_not_remade_from_the_log` `restore/restore_cannot_do_without_lost_changes` `pageserver/changes_are_lost_after_their_log_has_expired` |
| L67 | `backup` and `restore --to` succeed on 47bbd8f's format, and the copy cannot be read | `restore/backup_skips_its_check_of_the_format` `restore/restore_to_copies_a_format_that_it_cannot_read` `commands/copies_of_a_later_format_are_refused` |
| L68 | `restore --from` a used bucket exits 0 with the rows of its old backup | `restore/restore_from_takes_a_used_bucket_for_its_old_backup` |
| L69 | A moved pageserver's old process takes the uploads, and expires the past by its old file | `pageserver/moved_pageservers_old_process_expires_the_past` `pageserver/moved_pageservers_old_process_keeps_the_uploads` `pageserver/pageserver_that_missed_a_move_expires_the_past` `pageserver/moved_pageservers_old_process_takes_the_uploads_once` |
| L70 | `restore --to` a time omits an older release's `ALTER SYSTEM`. That record has no stamp, so it can only be named | `restore/restore_to_a_time_omits_an_older_releases_setting` |
| L71 | In a versioned bucket, a restore takes the deleted log of the cluster that had the prefix before. It fails, or gives that cluster's rows | `restore/restore_takes_the_log_of_the_prefixs_last_tenant` `restore/restore_to_gives_the_rows_of_a_deleted_drill` |
| L72 | With most safekeepers outside its directory, `up` gives up commits unasked, or refuses to start | `restore/up_restores_beside_a_majority_elsewhere` `log/up_refuses_once_its_safekeepers_are_elsewhere` |
| L73 | After a deleted manifest is put back by a copy, `restore` gives up the later commits | `pageserver/manifest_that_is_put_back_gives_up_later_commits` `pageserver/claimed_manifest_hides_a_deletion` |
| L74 | `restore` on a new machine needs no `--destroyed`, and the old machine goes on committing | `restore/restore_on_a_new_machine_leaves_the_old_one_committing` `restore/restore_elsewhere_needs_the_operators_word` |
| L75 | A stray `_init` file in the leader's directory empties a logged table | `primary/stray_init_file_of_the_primary_loses_rows` |
| L76 | A deployed upgrade refuses over unlogged rows only at `handover`, when they can no longer be saved | `commands/upgrade_refuses_too_late_to_keep_unlogged_rows` `primary/unlogged_rows_after_prepare_cannot_be_saved` `commands/old_leader_reads_from_new_pageservers` |
| L77 | An upgraded primary that cannot reach the old leader's status deposes it, and unlogged rows end unasked | `commands/upgraded_primary_deposes_a_silent_leader` |
| L78 | A safekeeper's kept `progress` vouches for a stale primary's log, which reaches the bucket | `log/kept_progress_vouches_for_a_stale_primarys_log` `log/stale_primarys_log_reaches_the_bucket` |
| L79 | An interrupted `handover` of an upgrade empties unlogged tables | `commands/interrupted_handover_of_an_upgrade_empties_unlogged_tables` `commands/handover_from_an_early_release_drops_late_rows` |
| L80 | `restore` prefers a deposed primary's tail to what pageservers have | `restore/restore_prefers_a_deposed_primarys_tail` |
| L81 | A backup that has lost its last run of the log is restored short, in the bucket's place | `restore/backup_in_the_buckets_place_stops_short` |
| L82 | `restore` in a copied directory leaves the old cluster committing | `restore/restore_in_a_copied_directory_leaves_the_old_one_committing` |
| L5 | A replica with no catalog leaves the last copy of a layer aside | `pageserver/replica_with_no_catalog_leaves_the_last_copy_aside` `pageserver/last_copy_stays_aside_without_its_log` `restore/last_copy_stays_aside_after_a_restore` `pageserver/last_copy_stays_aside_without_its_skeleton` |
| L22 | `down` adds to another history whose last log is damaged, or equals its own | `commands/down_adds_to_another_history_with_damaged_log` `commands/down_adds_to_another_history_with_equal_runs` `pageserver/equal_manifests_hide_another_history` |
| L31 | `restore` gives up the commits of a majority that is in doubt, or that the bucket missed | `restore/restore_beside_a_majority_in_doubt_gives_up_commits` `restore/restore_overlooks_a_majority_that_the_bucket_missed` `log/false_word_on_destroyed_safekeepers_loses_a_commit` |
| L34 | A kept receipt lets another history replace a backup | `restore/kept_receipt_lets_another_history_replace_a_backup` |
| K3 | `go-on-without` loses a commit beside a disk that went back. A moved safekeeper that returns to its old directory loses none | `log/moved_safekeeper_returns_to_its_old_directory` `log/going_on_beside_an_old_disk_loses_a_commit` |
| K4 | Most safekeepers' disks go back together, and commits are lost | `log/most_disks_go_back_and_lose_a_commit` |
| L23 | A bucket that is exchanged twice, or under `down`, gets another's writes | `pageserver/bucket_is_exchanged_twice_under_a_write` `restore/restores_record_reaches_an_exchanged_bucket` `pageserver/deletion_reaches_an_exchanged_bucket_with_versions` |
| L13 | A manifest with no copy left is not rebuilt | `pageserver/lost_manifest_is_not_rebuilt` `pageserver/manifest_is_lost_with_its_spare` `restore/lost_list_of_a_manifest_stops_a_restore` |
| L6 | An image is lost just after retention has checked it, and the layers beneath it expire | `pageserver/image_is_lost_after_retention_has_checked_it` |
| L3 | With all disks lost, an older copy passes for the bucket | `pageserver/older_copy_passes_for_the_bucket` |
| L83 | `import` leaves behind a table that was added to an extension, or made in `information_schema` | `import/import_leaves_a_users_table_behind` `import/function_added_to_an_extension_is_left_behind` `import/import_leaves_what_was_added_to_an_extension` `import/contrib_extensions_come_over` `import/replaced_function_of_an_older_extension_is_reset` `import/changed_builtin_is_left_behind` `import/extensions_members_lose_their_owners` `import/replaced_view_of_an_older_extension_is_reset` |
| L84 | `restore` from a manifest's spare cannot save a surviving safekeeper's log | `pageserver/lost_manifest_and_a_surviving_safekeeper` |
| L85 | `restore` calls a bucket with deleted log an older copy, and advises giving up a safekeeper's disk | `log/deleted_log_and_a_surviving_safekeeper` |
| L88 | `checkpoint --compact` exits 0 while the bucket still names a lost image, whose successor only a pageserver knows of | `lake/compaction_ends_before_a_new_image_is_published` |
| L89 | A `restore --config` that stalled ends the epoch that a second one began, and gives up its commits | `restore/stalled_restore_ends_the_next_epoch` |
| L90 | `import` resets an extension's function that was replaced with a `RETURN` body | `import/replaced_function_with_a_parsed_body_is_reset` |
| L91 | `import` leaves behind a changed built-in aggregate or cast | `import/changed_builtin_cast_or_aggregate_is_left_behind` |

## Wrong answers

| | What happens | Scripts |
|---|---|---|
| W112 ★ | After pageservers change machines, or a split is given up and run again, one shard's rows are taken for another's. Tables stay doubled or empty in the lake | `lake/moved_pageservers_spoil_the_lake` `pageserver/second_split_asks_the_wrong_shard` `lake/second_split_spoils_the_lake` `pageserver/second_split_never_ends` `lake/spoiled_lake_is_read_after_an_upgrade` |
| W113 ★ | A cancel hits a pipelined `BEGIN`, so a write that the client rolled back is committed | `gateway/cancelled_and_rolled_back_write_is_committed` |
| W114 ★ | DuckDB and Spark round a `numeric` with no precision: 9.99 becomes 10 | `lake/duckdb_rounds_numerics_with_no_precision` `lake/other_engines_round_beyond_38_digits` |
| W115 ★ | One statement of DuckDB's sees half a transaction, or fails since a cut followed its start | `lake/duckdb_sees_half_a_transaction` `lake/duckdb_fails_when_a_cut_follows_its_begin` `lake/other_engines_mix_cuts` `lake/duckdb_whose_clock_is_ahead_mixes_cuts` `lake/duckdb_mixes_cuts_if_the_node_forgets_the_step` |
| W116 ★ | `UNION ALL` drops a branch's `ORDER BY`, and gives a default before its override | `query/union_drops_a_branchs_order_by` `query/default_comes_before_its_override` `query/joined_union_has_the_order_of_a_plan` |
| W117 ★ | One safekeeper that loses writes serves a stale primary's commit, which can reach the bucket | `log/lost_cut_keeps_a_stale_primarys_log` |
| W118 ★ | `EXCEPT ALL`, `INTERSECT ALL` and `NULLIF` forget a collation | `query/except_all_loses_rows_under_a_case_insensitive_collation` `query/nullif_forgets_a_collation` |
| W119 ★ | A statement that the engine refused when it was prepared is answered by it, wrongly. A mended bug came back | `query/refused_rollup_is_answered_wrongly` `query/equal_parameters_merge_keys_of_a_rollup` |
| W120 ★ | In other engines, a renamed column is taken from the outer query, and other columns hold raw bytes or text under their own names | `lake/renamed_column_is_taken_from_the_outer_query` `lake/other_engines_compare_an_extensions_bytes` `lake/nested_array_is_text_under_its_own_name` `lake/renamed_column_is_taken_from_an_alias` |
| W121 ★ | A held-back parent is served with half a transaction | `lake/held_back_parent_has_half_a_transaction` |
| W122 ★ | A virtual column's value is cut short | `query/virtual_column_is_cut_short` |
| W123 | Other engines divide yen by 100, and compare enums, padded text, added columns and NaN otherwise | `lake/duckdb_divides_yen_by_a_hundred` `lake/duckdb_compares_enums_and_padded_text_otherwise` `lake/pyiceberg_filters_give_other_rows` `query/engines_own_rules_need_no_tidemark` |
| W124 | A followed copy hands out a sequence's value twice | `import/read_only_copy_hands_out_sequence_values` `import/paused_cutover_sets_sequences_back` |
| W125 | A moved database has another time zone, role setting or enum label | `import/import_forgets_the_sources_time_zone` `import/cutover_drops_a_new_roles_settings` `import/follow_keeps_swapped_enum_labels` `import/reader_sees_a_swapped_enum_label` `import/reader_leaves_a_named_setting_behind` `import/reader_leaves_an_unnamed_setting_behind` |
| W126 | `import` builds an index with other entries | `import/import_builds_a_wrong_gin_index` `import/import_misses_a_setting_of_the_sources_file` `import/index_goes_by_a_writers_session` `import/index_goes_by_a_librarys_setting` |
| W127 | `import` changes a constant or a view's column, or mixes a newer materialized view in | `import/import_changes_constants_in_definitions` `import/imported_view_reads_another_column_of_an_heir` `import/import_mixes_a_newer_materialized_view_in` |
| W128 | An analyst's temporary table stores other values, and the catalogs deny it | `query/temporary_table_still_loses_a_scale` `query/temporary_table_stores_other_values` `query/catalogs_deny_a_temporary_table` `query/list_of_tables_lacks_temporary_ones` |
| W129 | The row store runs under other settings, or another `now()`, than the session's | `query/row_store_has_other_settings` `query/stored_search_limit_reaches_the_row_store` `query/catalog_query_has_another_now_and_settings` `query/removed_setting_closes_the_past` |
| W130 | The endpoints take settings differently, and so read dates differently | `query/endpoints_read_a_date_differently` `query/endpoints_take_alter_system_at_different_times` `query/show_gives_the_usual_value_of_a_refused_setting` `query/settings_that_18_lacks_are_shown` `query/staged_setting_reaches_analysts_before_the_primary` |
| W131 | What an earlier release wrote is trusted: positions for `SERIALIZABLE`, and an index that does not log | `query/serializable_trusts_an_earlier_releases_positions` `query/earlier_index_that_does_not_log_loses_rows` `query/constraint_or_table_that_does_not_log_is_relied_on` |
| W132 | A lone query node reads another history's cut | `lake/lone_query_node_reads_another_historys_cut` `import/running_query_node_follows_another_historys_cut` |
| W133 | A sequence's value that `pageinspect` showed comes again | `primary/sequence_seen_by_pageinspect_goes_back` |
| W134 | A prepared statement reads its literals anew, and outlives its result's type | `query/prepared_literals_are_read_anew` `query/prepared_statement_outlives_its_result_type` `query/prepared_change_of_a_temporary_table_rereads_its_literals` |
| W135 | Small ones: an unlogged table's size, `COPY` under policies, a NaN's sign, the order of a joined `unnest` | `query/unlogged_table_has_size_zero` `query/copy_under_policies_has_other_columns` `query/nan_in_a_composite_loses_its_sign` `query/joined_unnest_loses_its_order` `query/binary_composite_with_a_float_is_refused` `query/joined_array_of_a_large_temporary_table_is_refused` `query/nan_in_a_point_loses_its_sign` `query/list_of_sizes_lacks_an_unlogged_table` `query/nan_loses_its_sign_without_the_row_store` `query/sum_of_sizes_lacks_an_unlogged_table` `query/nan_that_is_taken_out_loses_its_sign` |
| W136 | A user's operator on `citext` is taken for the extension's | `query/own_operator_on_citext_is_passed_over` `query/engine_refuses_like_on_citext` `query/altered_citext_is_sorted_as_usual` |
| W137 | A new table that gets a dropped table's OID inherits its rows | `query/empty_table_inherits_a_dropped_tables_rows` `query/dropped_tables_rows_come_back_under_its_oid` `query/held_back_table_is_served_with_a_dropped_ones_rows` `lake/earlier_lake_keeps_a_dropped_tables_rows` |
| W179 | A backup that is restored with a kept file uses an epoch again, and an old pageserver serves the other history | `restore/backup_with_a_kept_file_uses_an_epoch_again` |
| W138 | An analyst's pipelined `DISCARD ALL` is rolled back | `gateway/pipelined_discard_all_is_rolled_back` |
| W139 | An analyst's `FETCH` ignores the driver's limit on rows | `query/fetch_ignores_the_drivers_limit_on_rows` |
| W140 | A long name in `search_path` reads another schema's table | `query/long_name_in_search_path_reads_another_schema` |
| W141 | A lateral `UNION ALL` or `VALUES` comes branch by branch, and not with its outer row | `query/lateral_union_comes_branch_by_branch` |
| W142 | An imported view can read another column of an heir, through a function's result, a cast row or a join's aliases | `import/imported_view_swaps_an_heirs_columns` |
| W143 | A `REPEATABLE READ` transaction from before a `cutover` finds a materialized view empty | `import/reader_sees_a_view_empty_across_a_cutover` |
| W144 | `import` loses the server's order of day and month if the database sets only a style, and a time zone that is reset while following | `import/import_forgets_part_of_the_servers_conventions` |
| W145 | Beside the sum of a `numeric` that holds only whole numbers, DuckDB rounds another sum. It rounds quoted literals too | `lake/duckdb_rounds_sums_of_numerics` |
| W146 | Spark gives NULL for a large default beside a `numeric` with no precision | `lake/spark_gives_null_for_a_large_default` |
| W147 | A running safekeeper whose disk lost a cut serves a stale primary's log | `log/running_safekeeper_serves_a_lost_cut` `log/restarted_safekeeper_serves_a_lost_cut` `log/safekeeper_without_progress_serves_a_lost_cut` |
| W148 | A view's row shifts its fields after one is dropped | `query/view_shifts_a_rows_fields_after_a_drop` `lake/earlier_lake_keeps_a_views_shifted_fields` |
| W149 | An analyst's temporary table keeps an enum's old labels | `query/temporary_table_keeps_old_enum_labels` |
| W9 | A copy's bucket that has no owner yet is taken for the cluster's own | `pageserver/copys_bucket_without_an_owner_is_taken` |
| W100 | `import` changes a value of an extension's table | `import/import_changes_a_value_of_an_extensions_table` |
| K8 | Damaged texts of `pg_stat_statements` are served | `primary/damaged_query_texts_are_served` `primary/damaged_file_of_an_extension_is_served` |
| K14 | The server's log shows a commit that is later lost | `log/servers_log_shows_a_lost_commit` |
| K11 | Suspected, and does not happen: a time omits a commit that had been seen by then | `query/time_has_every_commit_that_was_seen_by_then` |
| W67 | Suspected, and does not happen: a value that an alias of `nextval` gave comes again | `primary/alias_of_nextval_repeats_a_value` |
| W150 | `restart` runs queued requests whose clients have left | `gateway/restart_runs_requests_that_clients_gave_up` |
| W151 | In an imported database, pgJDBC's dates swap day and month | `import/import_swaps_day_and_month_for_jdbc` |
| W152 | `import` builds an index by another search path, and says nothing | `import/import_rebuilds_an_index_otherwise_unsaid` |
| W153 | Other engines take a renamed column for its table, or for their user | `lake/renamed_column_is_taken_for_its_table_or_the_user` `lake/spark_takes_a_renamed_column_for_its_grouping` |
| W154 | A cancelled request has taken effect, and `DROP DATABASE` leaves an invalid database | `gateway/cancelled_request_has_taken_effect` |
| W155 | An analyst's temporary table loses the modifier of a view's `interval '1' year`, and keeps a column after `DROP TYPE … CASCADE` | `query/temporary_table_misses_a_modifier_and_a_drop` |
| K6 | A followed copy that is behind skips a table that the source makes and drops meanwhile | `import/follow_skips_a_passing_table` |
| W34 | A moved session's error context has the new name of a renamed schema | `gateway/moved_session_forgets_its_past` |
| K9 | A failed `INSERT` into an analyst's temporary table uses up another part of a counter than PostgreSQL does | `query/failed_insert_uses_up_a_counter` `query/bad_value_uses_less_of_a_counter` |
| K10 | No bug, nor is K17: the past tells of the rights that the primary told of then, and shows rows that were deleted since | `query/past_is_as_an_old_snapshot` |
| K13 | `TABLESAMPLE SYSTEM` draws rows, and not pages. The last digits of floats vary, as they do between PostgreSQL's plans | `query/system_sample_draws_rows` `query/another_plan_gives_the_engines_answer` |
| W156 | A prepared statement keeps an old time zone after its temporary table is made anew | `query/prepared_statement_outlives_its_temporary_table` `query/prepared_creation_rereads_its_literals` |
| W173 | A prepared `INSERT` or `UPDATE` of a temporary table reads its literals under a later time zone or `DateStyle` | `query/prepared_change_rereads_its_literals` |
| W178 | The row store reads a prepared literal under the first time zone, after PostgreSQL has taken another | `query/row_store_reads_a_literal_under_the_first_zone` |
| W174 | `tidemark.last_position` is later than the rows that an `INSERT` into a temporary table has read | `query/last_position_is_later_than_the_inserted_rows` |
| W175 | A subquery on a temporary table takes the outer table's `ctid` or `xmin` | `query/subquery_takes_the_outer_tables_ctid` |
| W176 | A cursor still ignores some later settings | `query/cursor_still_ignores_some_settings` |
| W177 | Four statements on temporary tables end otherwise than in PostgreSQL | `query/temporary_table_takes_what_postgresql_refuses` `query/temporary_table_forgets_an_indexs_name` |
| W180 | Three lookups by name say that a temporary table does not exist | `query/catalogs_deny_a_temporary_table_by_name` |
| W181 | After a query node's clock was ahead, DuckDB goes on reading an old cut | `lake/duckdb_stays_behind_after_a_clock_was_ahead` |
| W185 | After a new label or field of a column's type, an analyst's prepared statement reads its literals in the present time zone | `query/new_label_rereads_a_prepared_literal` `query/new_label_rereads_a_literal_in_the_row_store` |
| W183 | A held cursor ignores a setting's value at `COMMIT`, and a cursor the path for a `regclass` as text | `query/held_cursor_forgets_a_setting_at_commit` `query/held_cursor_forgets_a_refusal` `query/cursor_in_the_row_store_keeps_its_application_name` `query/cursors_function_keeps_its_application_name` |
| W182 | An analyst's prepared statement that only the row store runs keeps its first time zone after PostgreSQL has analysed it anew | `query/row_store_misses_a_second_analysis` `query/literal_is_reread_after_a_needless_change` |
| W184 | An analyst's temporary table does not keep the names of its keys' indexes, so `IF NOT EXISTS` can add a key. A column can be named `xmin` | `query/temporary_table_forgets_a_keys_name` `query/temporary_table_names_its_parts` |
| W187 | A transaction of DuckDB's that is open when the clock is set back can mix two cuts | `lake/duckdb_mixes_cuts_after_a_clock_is_set_back` |
| W192 | Just after a checkpoint DuckDB reads the cut before, if the publisher's clock is ahead of the query node's | `lake/duckdb_goes_on_once_the_clock_has_caught_up` |
| W193 | Beside a temporary table, a name with an escape means a lasting table's `tableoid` or type | `query/escaped_name_passes_beside_a_temporary_table` |
| W191 | A table's whole row, a `ROW()` or a `bit` misses a user's function, operator or cast | `query/whole_row_misses_a_users_overload` |
| W194 | The engine ignores a user's default operator class | `query/users_operator_class_is_ignored` |
| W195 | A set-returning function's rows, and an `array_agg` of arrays, lose their collation | `query/set_in_from_loses_its_collation` |
| W196 | A cast of `ROW()` passes over a user's cast of a field | `query/row_cast_misses_a_users_cast` |
| W197 | In a view, a join's whole row becomes JSON with the keys `f1`, `f2` | `query/view_forgets_the_names_of_a_joins_row` |
| W198 | A call misses a user's `make_interval`, or a user's type of its name | `query/call_misses_a_users_namesake` |
| W199 | A cast to a domain takes another collation | `query/cast_to_a_domain_takes_another_collation` |
| W200 | A prepared statement reads a literal in `ROW(...)::composite` anew at each run | `query/literal_in_a_row_is_reread` |
| W201 | After a change of a schema or a function, an analyst's prepared statement keeps its literals' time zone, where PostgreSQL reads them anew | `query/literal_misses_a_change_beside_the_tables` |
| W203 | An analyst's prepared statement reads a literal in an SQL function's body in the present time zone, where PostgreSQL's kept plan does not | `query/literal_of_an_inlined_function_is_reread` |
| W202 | An imported partial index loses rows if its predicate searches text through an operator or an alias | `import/predicate_searches_by_an_operator_or_alias` |
| W157 | A volatile SQL function misses its own statement's rows in a temporary table | `query/function_misses_its_own_statements_rows` |
| W158 | A temporary table ignores `OVERRIDING USER VALUE`, and looks a default's function up anew | `query/temporary_table_takes_other_defaults` |
| W159 | A temporary table shows a dropped field | `query/temporary_table_keeps_a_dropped_field` `query/temporary_table_keeps_a_replaced_field` |
| W160 | An analyst's cursor ignores later settings and `SET ROLE`, and gives the last tenant's rows | `query/cursor_ignores_later_settings` |
| W161 | `import` drops an application's setting if the source's file was saved since its last reload, and `cutover` removes it | `import/import_drops_an_applications_setting_unsaid` |
| W162 | After `import`, pgJDBC's dates swap day and month if the database or all roles store a `DateStyle` | `import/import_still_swaps_day_and_month` |
| W163 | A cancelled `setval` has taken effect | `gateway/cancelled_select_has_taken_effect` |
| L87 | `COMMIT PREPARED` is acknowledged while writes are refused on a fork, and is then lost | `log/prepared_commit_passes_the_stop_of_writes` |
| S36 | A removed query node honours a revoked grant, if the new leader was paused while it got its lease | `primary/paused_primary_misses_a_removed_node` |
| B247 | A statement that commits is missing from the server's log | `primary/statement_that_commits_is_missing_from_the_log` `primary/held_line_is_lost_with_its_primary` |
| B248 | Every request waits while a `COMMIT PREPARED` removes files | `primary/commit_prepared_stalls_everybody` |
| B253 | A prepared migration keeps a fork from being dumped | `primary/prepared_transaction_keeps_a_fork_from_being_dumped` |
| B257 | The row store cannot load some libraries from outside PostgreSQL's directories | `query/library_on_the_servers_path_is_out_of_reach` |
| W164 | The primary lacks a commit that an analyst has read | `query/primary_lacks_what_an_analyst_has_seen` `query/primary_lacks_a_prepared_commit_that_an_analyst_has_seen` |
| W165 | `import` resets altered text search dictionaries, and drops users' objects in `pg_catalog` | `import/import_resets_text_search_unsaid` |
| W166 | `import` attaches a half-detached partition again | `import/import_attaches_a_half_detached_partition` |
| W167 | `import` drops an invalid unique index that still enforces, and enables a disabled foreign key | `import/import_changes_what_is_enforced` |
| W168 | In the past, a function's search path passes over a schema that was granted since | `query/function_in_the_past_reads_another_schema` |
| W169 | In the past, a newer role's catalog queries are wrong | `query/newer_role_gets_wrong_catalog_answers` |
| W170 | `to_regclass` of a column misses a temporary table | `query/to_regclass_misses_a_temporary_table` |
| W171 | `import` builds an index of words otherwise, if its writers chose another language only for their sessions | `import/import_misses_another_languages_words` `import/wrappers_of_to_tsvector_come_over` |
| W172 | `import` takes a `DateStyle` in its URL's options for the server's, and can give the cluster the wrong order of day and month | `import/import_takes_its_urls_date_order_for_the_servers` |
| W189 | During a `COMMIT PREPARED` the primary calls a function that an analyst has seen replaced | `primary/primary_has_an_old_function_during_commit_prepared` |
| W190 | The row store tries a prepared literal under only one earlier time zone | `query/row_store_forgets_a_third_zone` |

## Security

| | What happens | Scripts |
|---|---|---|
| S20 ★ | The row store runs any function that is `SECURITY DEFINER` or has `SET`. A revoked one reads closed tables in the past, and others reach files and the network | `security/revoked_definer_function_runs_in_the_past` `query/row_store_reaches_the_network_and_files` |
| S21 ★ | In the past, a role reads what is closed today: through a view, a virtual column's old expression, or a replaced schema | `security/view_lets_in_a_removed_member` `query/old_virtual_expression_unmasks_a_column` `query/row_store_misses_a_replaced_schema` |
| S22 ★ | `cutover` brings back old passwords, memberships and `SUPERUSER` | `import/cutover_brings_back_withdrawn_rights` |
| S23 | Some statements that take a right away do not wait for the query nodes | `query/narrowed_view_is_still_read_at_available` `security/restricting_grant_does_not_wait` `query/dropped_table_is_read_by_a_reader_of_all` |
| S24 | A session that has moved keeps a superuser's power after `NOSUPERUSER` | `gateway/moved_session_keeps_a_withdrawn_superuser` `security/earlier_releases_session_gains_a_superusers_power` |
| S25 | A moved query node honours a revoked grant, and the demoted founder reads on | `security/moved_node_honours_a_revoked_grant_after_a_failover` `security/demoted_founder_reads_on` `security/removed_node_honours_a_revoked_grant_after_a_failover` `commands/leases_lapse_between_releases` `query/removed_node_is_unknown_to_new_primaries` |
| S26 | A half-dropped database lets analysts in, and later fails every compaction | `query/half_dropped_database_lets_analysts_in` `pageserver/half_dropped_database_fails_compaction` `query/half_dropped_database_stays_open_until_ddl` `query/half_dropped_database_stays_open_beside_a_prepared_transaction` |
| S27 | A copy from `restore --to` lets analysts read the earlier history | `commands/copy_has_the_earlier_history` |
| S28 | In the past, a view of one table that decides by a window or `HAVING` lets a removed member in | `security/removed_member_reads_on_through_a_window` |
| S29 | A role that the source dropped during a first attempt to move can log in after the second's `cutover` | `import/cutover_brings_back_a_role_from_a_first_attempt` `import/role_of_an_earlier_release_outlives_its_source` `import/altered_role_of_an_earlier_release_outlives_its_source` |
| S37 | A kept `cluster.toml` brings back a password that was withdrawn before the backup | `security/kept_file_brings_a_withdrawn_password_back` `restore/copy_lets_in_what_the_backup_kept_out` |
| S38 | A backup in the bucket's place gives a locked superuser `LOGIN` again | `restore/restore_lets_a_locked_superuser_log_in` `restore/copy_lets_in_what_the_backup_kept_out` |
| S30 | In the past, a role reads the constants of a view's earlier definition | `security/redefined_view_of_constants_lets_a_role_in` `query/replaced_view_is_denied_in_an_open_transaction` |
| S31 | In the past, an altered type shows values that are closed today | `security/altered_type_shows_closed_values_in_the_past` `query/field_added_again_reopens_the_dropped_one` |
| S32 | The source's default privileges let ordinary roles read a followed copy's `tidemark_import.origin` | `import/default_privileges_open_the_bookkeeping` |
| S33 | In the past, a former owner counts a table's rows once a column has been dropped, and a revoked grant on `xmin` works | `query/former_owner_counts_rows` |
| K22 | As in PostgreSQL: a role with no grants can take every connection, or hold back vacuum or the queue of `NOTIFY` | `security/role_without_grants_stops_others_as_on_stock` |
| S2 | As with `pg_dumpall`: a source's superusers can run code as the cluster's superuser | `import/sources_superuser_is_trusted_as_by_stock` |
| K20 | `status` prints secrets, a URL's password shows in a command's arguments, and any node's file gives everything | `import/commands_show_passwords` `security/any_nodes_file_gives_everything` |
| K19 | Nothing slows the guessing of passwords, and the analytic endpoint has no channel binding | `gateway/passwords_are_guessed_at_full_speed` `query/login_cannot_be_bound_to_its_channel` `security/rule_in_pg_hba_keeps_nobody_out` |
| K21 | A compiled function that is declared stable reaches files and the network from the row store | `query/stable_function_reaches_files_and_network` `query/stable_function_reaches_files_without_landlock` |
| K18 | A role makes a database with a dropped one's OID, and so gets into that one in the past | `query/database_takes_a_dropped_ones_oid` `query/role_takes_a_dropped_ones_oid` |
| S34 | In the past, a role reads what a guarded view of constants, a renamed field or label, or a policy's new field closes today | `query/past_opens_what_a_view_or_policy_closes` `query/past_calls_an_unmasked_overload` |
| S35 | In the past, a newer role becomes the founder | `query/newer_role_becomes_the_founder` |
| S40 | In the past, a view's function passes over a masking operator that has an operand of a new type | `query/past_misses_an_operator_of_a_new_type` |
| S43 | In the past, a view's function passes over a masking operator on a new composite | `query/past_misses_an_operator_of_a_new_composite` |
| S41 | `import` drops `security_invoker` from an extension's view | `import/extensions_view_loses_security_invoker` |
| S42 | `import` resets an altered policy, default, check or trigger of an extension's table | `import/extensions_policy_is_reset` |
| S44 | `restore --from` gives a copy a withdrawn password, from a kept file with which the cluster has gone on | `restore/copy_takes_a_withdrawn_password_from_a_restored_home` |

## Crashes and hangs

| | What happens | Scripts |
|---|---|---|
| C47 ★ | Misplaced messages from any role crash the primary. The defect is PostgreSQL's own | `primary/stray_execute_crashes_the_primary` |
| C48 ★ | `--follow` never gets on: a check against `now()`, a slow transaction, an undone change, an idle reader, a large value, a domain over an enum, an unnamed right | `import/follow_stalls_on_a_check_against_now` `import/follow_starts_a_slow_transaction_over_for_good` `import/follow_never_goes_on_after_an_undone_change` `import/idle_reader_blocks_follow_and_cutover` `import/follow_stops_at_a_large_value` `import/follow_cannot_find_a_key_that_is_a_domain_over_an_enum` `import/follow_needs_a_right_that_it_did_not_name` |
| C49 | `import` waits for a frozen primary and holds the source's locks. `verify` waits a day for dead pageservers | `import/import_waits_for_ever_on_a_frozen_primary` `lake/verify_waits_a_day_for_dead_pageservers` |
| C50 | An interrupted `down` leaves nodes paused | `commands/interrupted_down_leaves_nodes_paused` |
| C51 | A leader that takes no new connections stays | `primary/leader_that_takes_no_new_connections_stays` |
| C52 | A deployment cannot go on from a backup that is older than a split | `restore/deployment_cannot_go_on_from_a_backup_before_a_split` |
| C53 | One role keeps the row store from all others | `query/idle_cursors_keep_the_row_store_from_others` `query/cancelled_queries_fill_the_row_store` `query/six_roles_keep_the_row_store` `query/long_calls_of_six_roles_keep_the_row_store` |
| C54 | A storm of logins keeps everyone out. Its script's margin is thin: it passed in one run of three | `gateway/storm_of_logins_keeps_everyone_out` |
| C55 | Nested windows take exponential time to prepare | `query/nested_windows_take_exponential_time_to_prepare` |
| C56 | A mistyped address or a used name is taken for a new safekeeper, and `node start` revives a removed one | `log/mistyped_safekeeper_is_taken` `log/used_name_of_a_safekeeper_is_taken` `log/node_start_revives_a_removed_safekeeper` `commands/name_used_under_an_earlier_release_is_taken` |
| C57 | One failed write on the leader's disk strands a prepared transaction, and no failover follows | `query/failed_write_strands_a_prepared_transaction` |
| C58 | A statement that is cancelled while it waits in the gateway goes on waiting for a lock | `gateway/cancelled_statement_waits_for_a_lock` |
| C59 | A `cluster.toml` from before a split restores a cluster that cannot start | `restore/kept_file_from_before_a_split_cannot_restore` |
| C60 | A cluster from a backup never comes up if no superuser has `LOGIN` | `restore/restored_backup_without_a_superusers_login_never_comes_up` |
| C61 | `LIMIT` above a `UNION ALL` does not stop a recursion in a branch | `query/limit_no_longer_stops_a_recursion_in_a_union` |
| C62 | A second database's `cutover` drops a role that the first lives on, or fails on it, if the source dropped it meanwhile | `import/cutover_shuts_out_a_database_that_has_moved` `import/cutover_fails_on_a_role_of_a_database_that_has_moved` |
| C63 | `cutover` copies what stopped the source's writers, such as `NOLOGIN` or a read-only default, so they cannot use the copy | `import/cutover_copies_the_fence_that_stopped_the_writers` |
| C64 | A safekeeper's lost `progress` stops `latest` and elections | `log/lost_progress_stops_latest_and_elections` |
| C66 | An interrupted restore of pageservers' layers cannot be run again | `restore/interrupted_restore_of_layers_cannot_be_run_again` |
| C65 | From 15 to 18, `--follow` stops at a partition's identity | `import/follow_from_15_to_18_stops_at_an_identity` |
| C14 | While a database is locked after a failover, its definitions can fill a query node's memory | `lake/small_roles_define_beside_a_locked_database` `primary/full_reserve_is_given_again_after_a_failover` |
| L12 | A suspended `handover` holds up writers of unlogged tables | `primary/suspended_handover_holds_up_unlogged_writers` |
| C67 | A listing without ETags makes a staged write spin | None |
| C68 | A `COMMIT PREPARED` that fails under a savepoint stalls every request | `primary/failed_commit_prepared_stalls_every_request` |
| C69 | `restore --config` names no shards, and a deployment that was split since its backup serves nothing | `restore/restore_does_not_name_the_shards_of_a_deployment` |
| C70 | A `restore --config` that stalled takes the lake back to its own epoch, and no cut is published any more | `restore/stalled_restore_takes_the_lake_back` |

## Other broken promises

| | What happens | Scripts |
|---|---|---|
| B153 ★ | `--follow` makes the source's own transactions fail with a deadlock | `import/follow_deadlocks_the_sources_own_jobs` `import/follow_locks_a_quiet_sources_tables` `import/follow_stops_updates_once_a_key_is_dropped` |
| B154 | A load of many partitions fails other tables' `latest`, or keeps them from the lake | `lake/load_of_many_partitions_fails_other_tables_latest` `lake/load_of_partitions_keeps_other_tables_from_the_lake` `lake/savepoints_over_many_partitions_fail_every_query` |
| B155 | `verify` and dry runs pass what cannot be restored | `lake/verify_passes_a_bucket_that_went_back` `restore/lost_old_image_stops_backups_and_passes_verify` `restore/dry_run_passes_a_backup_with_a_gap` `restore/backup_of_22_shards_cannot_be_restored` `restore/checks_pass_what_cannot_be_restored` `restore/killed_backup_cannot_take_the_buckets_place` |
| B156 | The backup before an upgrade is no way back | `restore/backup_before_an_upgrade_is_no_way_back` |
| B157 | A full destination never takes a backup again, an interrupted one leaves files, and a copy prints a password that fails | `restore/full_destination_never_takes_a_backup_again` `restore/interrupted_backup_leaves_files_for_good` `restore/restored_copy_prints_a_password_that_fails` `restore/failed_backups_pile_up_in_a_bucket` |
| B158 | `restart` and `handover` end sessions that they promise to keep | `gateway/restart_drops_idle_sessions_with_many_statements` `gateway/restart_cuts_sessions_that_wait_for_a_turn` `gateway/handover_ends_sessions_that_have_queued_long` `gateway/idle_session_after_a_failed_copy_is_cut` |
| B159 | After a handover, `DROP DATABASE` drops a database that is in use | `gateway/database_in_use_is_dropped_after_a_handover` |
| B160 | A deleted row's indexed values stay in the bucket after the documented erasure | `pageserver/deleted_row_stays_in_the_bucket` |
| B161 | An uploader that is cut off keeps its job for five minutes, and a slightly slow replica is never left | `pageserver/cut_off_uploader_keeps_its_job` `pageserver/slightly_slow_replica_is_never_left` `log/reader_stays_with_a_slightly_slow_safekeeper` |
| B162 | A lost `.vectors` object is not mended while nothing is written | `pageserver/lost_vectors_object_is_not_mended_while_idle` |
| B163 | A cancel stops a later statement, or is reported as failed | `gateway/cancel_hits_a_later_statement` `gateway/analysts_cancel_is_reported_as_failed` |
| B164 | A year of daily partitions is "too many" for one subquery | `query/one_subquery_on_daily_partitions_is_too_many` |
| B165 | Sorts, joins and `string_agg` fail, and do not spill | `query/sort_or_join_of_many_partitions_does_not_spill` `query/sort_of_wide_rows_does_not_spill` `query/grouped_string_agg_does_not_spill` |
| B166 | `CASE`, `OR` and the like do not protect what follows | `query/case_does_not_protect_the_subject_of_in` `query/case_does_not_protect_a_virtual_column` `query/or_does_not_protect_a_subquery` `query/subquery_does_not_protect_a_lateral_item` `query/cursor_with_a_case_computes_all_rows_first` `query/spared_value_fails_without_the_row_store` |
| B167 | `available` denies a granted table after a migration, and a stored `role` keeps analysts out | `query/available_is_denied_after_a_migration` `query/stored_role_keeps_analysts_out` |
| B265 | `available` denies a granted table beside a migration in two transactions | `query/analyst_is_denied_beside_a_migration_in_steps` |
| B266 | `COPY` into a temporary table refuses lines that end in a carriage return alone | `query/copy_refuses_carriage_returns` |
| B268 | With `hstore` or `ltree` installed, the engine refuses each comparison of rows | `query/extension_takes_rows_from_the_engine` |
| B168 | One role's row fails every `checkpoint`, and one query changes everyone's error codes | `lake/one_unrounded_number_fails_every_checkpoint` `query/one_query_changes_everyones_error_codes` |
| B169 | `COMMIT` beside a `DROP TABLE`, and `pg_switch_wal()`, can fail with XX000 | `lake/commit_fails_beside_anothers_drop` `log/switch_at_a_segments_end_fails` |
| B170 | A GiST index stays pinned on the primary's disk | `primary/built_gist_index_stays_pinned` |
| B171 | New certificates lose the machines' names, and direct TLS is refused on 18 | `commands/new_certificates_lose_the_machines_names` `gateway/direct_tls_is_refused_on_18` |
| B172 | `import` runs checks in UTC | `import/import_runs_checks_in_utc` |
| B173 | One stamp far ahead closes all later times | `query/one_stamp_ahead_closes_all_later_times` |
| B174 | `transaction_timeout` does nothing for analysts | `query/transaction_timeout_does_nothing` |
| B175 | An heir's unrelated column takes a scale away, and a row that `pg_surgery` brings back stops its table | `lake/heirs_unrelated_column_takes_a_scale_away` `lake/row_brought_back_by_surgery_stops_its_table` |
| B176 | `--follow` reports a cutover that never was, and a restored clone drops its original's slot | `import/follow_reports_a_cutover_that_never_was` `import/clone_drops_its_originals_slot` |
| B177 | On a new machine `make test` and `.ci/run` fail before any test: nothing installs `shellcheck` | None |
| B178 | After `ADD COLUMN`, a driver's cached analytic statement fails for good | `query/cached_statement_fails_for_good_after_a_new_column` |
| B179 | `SET TIME ZONE` closes the row store to cached statements | `query/new_time_zone_closes_the_row_store_to_cached_statements` |
| B180 | A nearly full disk of the primary gives XX000, and not 53100 | `query/nearly_full_disk_gives_an_internal_error` |
| B181 | A planned stop ends a session that is idle after one large `INSERT` | `gateway/idle_session_after_a_large_insert_is_cut` `gateway/idle_session_after_a_huge_statement_is_cut` |
| B182 | `statement_timeout` counts the pauses of a cursor that the row store answers | `query/statement_timeout_counts_a_cursors_pauses` |
| B183 | Analysts' binary parameters of ranges, addresses, `money` and composites are refused | `query/binary_ranges_and_addresses_are_refused_as_parameters` |
| B184 | `idle_session_timeout` does nothing for analysts | `query/idle_session_timeout_does_nothing_for_analysts` |
| B185 | On 18, a pooled session has no statistics of its own I/O or WAL | `gateway/pooled_session_has_no_io_statistics_on_18` |
| B186 | A planned stop ends a psycopg session that is idle after a pipeline or `executemany` | `gateway/idle_session_after_a_pipeline_is_cut` |
| B187 | In a handover, the gateway can follow the ended term again, so that a login fails | None |
| B188 | `restore` undeletes a damaged run of the log that the runbook had deleted, and fails on it | `restore/restore_undeletes_the_damaged_run` |
| B189 | `restore` passes a lost layer without `--accept-losses` if another shard's pageserver has a disk | `restore/restore_passes_a_lost_layer_for_another_shards_disk` `restore/restore_passes_a_lost_layer_for_a_blank_pageserver` |
| B190 | A deployment cannot go on from a backup that is older than most of its safekeepers | `restore/deployment_cannot_go_on_from_a_backup_before_new_safekeepers` |
| B191 | `safekeepers replace` brings back the one that an interrupted `replace` threw out | `log/replace_brings_back_the_safekeeper_that_was_replaced` `commands/replace_takes_a_member_whose_mark_shows_no_log` |
| B192 | A `COPY` behind `BEGIN` in one query ignores cancels and `statement_timeout` | `gateway/copy_after_begin_ignores_cancels_and_timeouts` |
| B193 | A cancel is lost while a batch that begins with `BEGIN` is parsed | `gateway/cancel_of_a_long_batch_is_lost` |
| B194 | A cancel that waits in the gateway hits the next pipelined statement | `gateway/queued_cancel_hits_the_next_statement` |
| B195 | A leader that has lost a database's directory goes on, and says that the database does not exist | `primary/leader_without_a_databases_directory_goes_on` |
| B196 | A file that is cut short on the leader lets `handover` discard unlogged rows | `primary/short_file_lets_a_handover_empty_unlogged_tables` |
| B197 | `CREATE TEMP TABLE AS` gets 42P18 for some plain `CASE` over a `varchar(n)` or `numeric(p,s)` | `query/temporary_table_refuses_a_plain_case` `query/doubted_scale_needs_the_row_store` |
| B198 | `EXISTS` with a `LIMIT` over a joined union is refused in an analyst's `UPDATE` or `DELETE` | `query/exists_with_limit_over_a_joined_union_is_refused` `query/insert_puts_a_literal_into_a_rollups_total` |
| B199 | An analyst's `INSERT` that needs the row store is refused if it has `'t'::boolean` | `query/insert_with_a_boolean_literal_is_refused` |
| B200 | A cast to a domain fails on a row that a condition spares | `query/condition_does_not_protect_a_domains_check` |
| B201 | A `tsquery` constant in another session's temporary view fails `import` | `import/import_fails_on_a_temporary_views_constant` |
| B202 | Other engines fail some plain queries on a `numeric` with no precision, whose served type is narrow | `lake/narrow_numerics_fail_plain_queries` |
| B203 | A lost `control` strands a safekeeper | `log/lost_control_strands_a_safekeeper` `log/lost_control_strands_a_trimmed_safekeeper` |
| B204 | A failover fails a `SERIALIZABLE` reader that waits | `log/serializable_reader_fails_at_a_failover` |
| B205 | An upgrade by `restart` ends idle sessions | `commands/upgrade_by_restart_ends_idle_sessions` `commands/upgrade_with_one_replica_ends_idle_sessions` |
| B206 | A deployment of a6a0212 cannot hand over in an upgrade | `commands/deployed_upgrade_of_an_early_release_cannot_hand_over` |
| B242 | A backup in the bucket's place brings a withdrawn password back | `restore/backup_in_the_buckets_place_brings_a_withdrawn_password_back` |
| B243 | Beside a bucket of another history, `restore` says that nothing is lost | `restore/restore_refuses_beside_a_longer_fork` |
| B254 | The layout's `shards = N` outlives a split, and disarms a check of `deploy prepare` | `pageserver/shards_line_outlives_a_split` |
| B207 | An interrupted `restore --config` cannot be run again | `restore/interrupted_restore_of_a_deployment_cannot_be_run_again` |
| B208 | A backup of a stopped cluster stops another command's store | `restore/backup_of_a_stopped_cluster_stops_anothers_store` |
| B45 | Of several bad values, the analytic endpoint reports another than PostgreSQL | `query/another_bad_value_is_met_first` `query/engine_alone_meets_another_bad_value` |
| B73 | A grant on `tableoid` alone is not honoured | `query/grant_on_a_system_column_alone` |
| B89 | A backup from before the last restore cannot take the bucket's place | `restore/older_backup_cannot_take_the_buckets_place` |
| B209 | `import` loses rights and a constraint's absence that no dump has | `import/import_changes_rights_and_a_constraint_unsaid` |
| B210 | `--follow` trips over the source's event triggers | `import/follow_trips_over_the_sources_event_triggers` |
| B211 | A moved primary cannot take over, while the status says that all is well | `primary/moved_primary_cannot_take_over` |
| B212 | A role that is newer than a position cannot `COPY` there | `query/newer_role_cannot_copy_in_the_past` `query/newer_role_cannot_use_the_row_store` |
| B213 | `import` fails on a harmless index, a grandchild's storage, or a pinned setting of all roles | `import/import_refuses_a_harmless_index_in_public` `import/import_fails_on_a_grandchilds_storage` `import/import_fails_on_a_pinned_setting_of_all_roles` |
| B214 | `cutover` shuts out a writer that it does not see | `import/cutover_shuts_out_a_writer_that_it_does_not_see` |
| B215 | `restart` loses sight of sessions that are on their way, and drops their cancels | `gateway/restart_loses_sight_of_sessions_on_their_way` |
| B216 | DuckDB overflows at 2^31 in a table that has a quotient | `lake/duckdb_overflows_on_small_whole_numerics` |
| B217 | On a starved machine, `checkpoint --compact` and other maintenance can take minutes beside writers that have no limit | `pageserver/compaction_starves_beside_writers` |
| B218 | A cancel that waits in the gateway can undo a request that has `SET ROLE` and a write, so the next pipelined one runs as the login's role | None |
| B219 | A cancel that waits in the gateway is lost or late if a write shares its request with `BEGIN` or `COMMIT`, or follows `COMMIT AND CHAIN` | `gateway/queued_cancel_passes_a_commit` |
| B220 | Analysts are refused a prepared statement after its collation is renamed, `CREATE TEMP TABLE` after a released read-only savepoint, `to_regclass` of a temporary table's name in another case, and a temporary table's enum default after another label is renamed | `query/small_needless_refusals` |
| B221 | As with PostgreSQL's own tools: `import` fails from 15 to 18 on a partition with an identity of its own, and into 15 on an index on `ll_to_earth` | `import/schemas_that_postgresql_cannot_restore` |
| B222 | `CREATE DATABASE … TEMPLATE` overlooks idle pooled sessions, and `SHOW is_superuser` of a promoted role's session changes in a `restart` | `gateway/moved_session_forgets_its_past` |
| B223 | A sweep can delete the first run of the archived log, which stock PostgreSQL needs to recover from it | `query/sweep_takes_the_first_segments_beginning` |
| B15 | With `logging_collector`, a long message passes the disk's reserve | `primary/collected_message_passes_the_reserve` |
| B16 | One who has many roles spreads the blame for a full lock table | `primary/many_roles_spread_the_blame_for_locks` |
| B14 | Strangers hold processes at a primary's port | `security/strangers_hold_the_primarys_processes` |
| U5 | A connection limit omits a silent gateway's sessions | `security/limit_omits_a_silent_gateways_sessions` |
| B126 | `bench --oltp URL` has no TLS | `commands/bench_cannot_encrypt` |
| B224 | A cancelled batch that begins with `TRUNCATE` commits, and the next request fails | `gateway/cancel_of_a_command_hits_the_next_request` |
| B225 | The row store is refused to an analyst's `INSERT … VALUES` with a literal, and to a table with an array of enums | `query/row_store_is_refused_to_plain_temporary_tables` `query/untyped_parameter_is_refused_the_row_store` |
| B226 | A `restore --from` or `--to` that is interrupted at its end can be neither run again nor started | `restore/copy_interrupted_at_its_end_is_stuck` |
| B227 | `--follow` fails if the source has an implicit cast to text | `import/follow_fails_on_an_implicit_cast` |
| B228 | After the OIDs wrap, vacuum does not find the free space that a failover lost | `query/free_space_stays_lost_after_oids_wrap` |
| B229 | `up` after an interrupted copy makes an empty cluster, and `backup s3:/x` writes a directory | `commands/commands_succeed_at_something_else` |
| B237 | `down` compares a backlog again for each run, and times out | `pageserver/down_compares_a_backlog_again_for_each_run` |
| B231 | Through the gateway, wrong passwords delay a role's analysts at every address | `security/stale_password_delays_analysts_at_other_addresses` |
| B230 | A temporary table's broken key gives 42703 | `query/temporary_primary_key_gives_42703` |
| B232 | One role's waiting queries end nearly all others in the row store | `query/one_role_evicts_nearly_all` |
| B233 | Another schema's like collation is taken for a column's own | `query/twin_collation_is_taken_for_the_own` `query/temporary_table_outlives_a_collation_with_a_twin` |
| B245 | Analysts get 25006 for `SELECT INTO TEMP` with `UNION`, `CREATE TEMP TABLE AS EXECUTE`, `CREATE TABLE` with `pg_temp` first in the path, and a write to a table that does not exist | `query/temporary_tables_get_a_false_25006` |
| B246 | An analyst's result does not say which table and column it comes from, so JDBC's `getTableName` is empty | `query/result_does_not_name_its_tables` |
| B249 | A prepared change of a temporary table is refused for good in a new time zone | `query/prepared_change_is_refused_for_good_in_a_new_zone` |
| B252 | Any new operator closes the past of views and policies that call a SQL function | `query/any_new_extension_closes_the_past_of_views` |
| B250 | The words `xmin` and `ctid` close the row store to a query on a temporary table | `query/alias_xmin_is_refused_beside_a_temporary_table` `query/word_xmin_closes_the_row_store` |
| B251 | A cursor of the row store is refused after a change of `application_name` | `query/cursor_is_refused_after_a_new_application_name` |
| B244 | On the analytic endpoint, preparing a named statement drops the unnamed one | `query/named_statement_drops_the_unnamed_one` |
| B234 | The letters NaN in a composite's text are refused in binary | `query/text_nan_is_refused_in_binary` |
| B236 | The row store cannot load a library from outside PostgreSQL's directories | `query/library_elsewhere_is_out_of_reach` |
| B235 | `REVOKE` can wait 66 s for a query node that is gone, after a change of ports, or a handover soon after its ports were used again | `security/query_node_that_is_gone_holds_up_withdrawals` |
| B238 | A statement that logs a line waits for the quorum with its locks, so a hot row with `RAISE LOG` is updated many times slower | `gateway/logged_lines_hold_the_pools_backends` `gateway/long_lines_hold_the_pools_backends` `primary/held_lines_keep_their_order` |
| B239 | `import` and `cutover` refuse some sound GIN indexes on a user's function | `import/import_refuses_sound_indexes` `import/cutover_refuses_an_index_after_a_plain_insert` `import/reader_is_refused_a_sound_index_of_words` |
| B240 | `import` refuses an owner that has its own value of an application's setting which a policy reads | `import/import_refuses_a_role_with_an_applications_setting` |
| B241 | A cancel that waits in the gateway passes a write that calls a volatile `pg_` function, and fails the next request | `gateway/cancel_passes_a_write_that_asks_the_server` |
| W186 | `import` gives a partial index of words other rows | `import/partial_index_of_words_gets_other_rows` `import/partial_index_of_french_words_gets_other_rows` `import/predicates_that_search_text` |
| W188 | `import` builds an index without a dictionary's other words | `import/index_of_words_loses_a_dictionarys_other_words` `import/index_of_words_loses_a_phrases_word` |
| S39 | `import` drops the row security of an extension's table | `import/row_security_of_an_extensions_table_is_dropped` |
| B256 | `import` refuses an extension of a former superuser | `import/extension_of_a_former_superuser_is_refused` |
| B258 | `import` refuses a sound index under `gin_fuzzy_search_limit` | `import/fuzzy_search_limit_refuses_a_sound_index` |
| B259 | With `logging_collector`, a held line lands inside a long statement's line | `primary/collector_joins_a_held_line_to_a_statement` |
| B260 | `import` refuses a sound index of many words, if the source has a text search configuration of its own | `import/users_configuration_refuses_an_index_of_many_words` |
| B261 | `restore` fails now and then with "another safekeeper is using", beside one that is just ending | `restore/restore_fails_beside_a_safekeeper_that_is_ending` |
| B263 | `status` says that all is well while a waiting primary reaches no pageserver, and cannot take over | `pageserver/waiting_primary_without_pageservers_passes_for_well` |
| B264 | With `logging_collector`, long lines of several sessions are torn | `query/collector_tears_a_long_line` |
| B262 | `restore` refuses a manifest's spare while pageservers run | `restore/restore_refuses_a_spare_beside_running_pageservers` |
| B267 | `import` counts as a use of each unlogged sequence, so a planned stop then needs `--discard-unlogged` | `import/import_uses_an_unused_unlogged_sequence` |
| B269 | `restore --from` lets in a superuser that has no password | `restore/copy_opens_a_superuser_without_a_password` |
| B274 | A `reshard` that is refused, since another split is under way, starts pageservers if a replica has not heard of that yet | None |
| B270 | `cutover` fails if an extension's member has passed to a new role, or from a dropped one | `import/cutover_fails_on_a_members_new_or_dropped_owner` |
| B271 | `import` refuses a sound index beside a former superuser's extension | `import/former_superusers_extension_refuses_a_sound_index` |
| B272 | From an earlier PostgreSQL, `import` refuses a built-in function's cost or `LEAKPROOF` | `import/builtins_cost_is_refused_from_an_earlier_major` |
| B273 | `import` fails if citext's functions have another owner than its type | `import/citext_with_another_owner_cannot_be_compared` |

## Open bugs without a failing script

- U13's script, `gateway/prepared_clients_collapse`, compares rates, and cannot be set up beside the others. Run it alone.
- B154's script, lake/savepoints_over_many_partitions_fail_every_query, now passes even on one core. None shows what may be left.
- B62 has no script for what may be left: its seed takes ten minutes, and has not shown it since the fix.
- B131 is a rate, seen with 8.6 GB on an idle machine: `scripts/bench-move BIN 670`.
- B255 has no script here, since it needs PostGIS.
- U7 has no script, since 4 GB of multixacts need over 30 GB of memory on a pageserver.
- U8 has no script, since nothing that is left of it has been reproduced.
- No script shows the rests of W126, W179, W181, S25, S26 and B243, which were found by reading.

# How the fixes after 2422e60 were checked

## Changed tests

Those marked so were checked independently, by reading.

| Test | Verdict |
|---|---|
| The cutover's tests, `stock_source`, the fallback's two, `bits_that_flip…`, `outside.rs`, `outside.py`, the script on yen | Checked: as strict, or stricter |
| Chaos's route for a split's addresses | Checked: as strict, but one-sided partitions are not tried on that route |
| `an_image_that_differs_from_the_lake_is_not_published` | Checked: weaker in one point, since nothing asserted that the earlier cut keeps the wrong rows. It does again |
| `other_engines_compare_json_as_text.sh` | Checked: weaker, since any `ConversionException` counted as a refusal. It is again as it was at 2422e60 |
| `Cluster::down_unsaved` in ten places, `is_listed`, `interrupted_command` | Checked: as strict. The last records that a second `down` may fail |
| `paused_cutover_sets_sequences_back.sh` | Checked: weaker, since a round counted even if its second pause came too late. Such a round no longer counts |
| The kit's `failover()` is warm | Checked: weaker for the tests that need an empty cache. Those now use `cold_failover()` |
| The kit has the fallback on | Checked: weaker where the engine is compared with the rows, since its refusal passes unseen. The tests of exactness, scattering, row security and temporary tables have the engine alone again. **Chaos, the test of `bench` and the promise check under faults keep the fallback on**, as the product ships, so their readers can compare the row store with itself |
| `a_replica_stands_in_for_many_layers_beside_a_busy_uploader` | Checked: weaker, since it passed if the uploader mended from the log while the follower starved. It is strict again: the log is out of reach, so only the follower can stand in |
| `withstands` in `analytic/hostile.rs` | Checked: slightly weaker, since it no longer asked with the fallback off. It now sends each statement both ways |
| `prepared_literals_are_read_anew.sh` | Checked: **its check of `'now'` is dropped.** That half only shows that PostgreSQL gives our answer after `ANALYZE`. The label's half is as strict, and it has gained a literal that is prepared before `SET TIME ZONE` |
| `restore_to_a_time_omits_an_older_releases_setting.sh` | Checked: it takes a refusal where it required success, which is L70's cost. It is as strict against a wrong copy |
| `ConsumedLogIsAdopted`, planted alone in chaos | Checked: it is planted alone again, against a written plan and not a drawn fault |
| The three scripts on 47bbd8f's format | Checked: as strict. They have since stopped taking a refusal, as that format is migrated |
| `fork.patch` | Checked: it proves the checker as before, but no longer that a drawn fault finds the fork |
| The two scripts of deployed upgrades, the gateway's tests of signals, waiting and cores, `cancel_hits_a_later_statement.sh`, the tests of importing and following, the other two in `losses.rs`, `exactness/outside.py`, `analytic/access.rs`, `cache/extensions.rs`, the users of `left_to_the_row_store`, chaos's `trial.rs`, `try-upgrade`, `s3.py` | Checked: as strict, or stricter |
| The scripts of B45 and B73 | Checked: as strict. They now pass by the row store's answer, which is the default |
| All changes after 14e1b6a6: the mends above, [B217's expected failures](bugs/B217-compaction-starves-beside-writers.md), and the keys of `operating/following` | Not checked |
| The older bugs' scripts now have the fallback on | Run again at 0d2f2c1: see below |

## Failures that were seen once

- `stock_recovery` failed at a load of several hundred, because the oracle's directory lacked the log's first segment. Either the directory was deleted under it, or
  `restore_segments` found a gap in the archived log, which would be a bug. That run was not traced, but a later failure like it was [B223](bugs/B223-the-first-run-was-swept.md).
- In the same minutes three tests failed with "cannot start threads", and `a_rollback_with_one_witness` lost a primary. Several suites ran at once on a machine with 32,768 process ids.
- `signals::a_signal_reaches_the_session_that_it_names_and_no_other` failed once at a load of 150, and not in 400 more runs. Its message was lost.
- SeaweedFS once did not start within 120 s, at a load of 130.

## An unfinished attempt

A patch against 3e9e43c7 made seven scripts of `tests/bugs/again` pass once each: those of B192, B193, W141, S28, C61, B198 and B200. It was not applied, since the gateway's and the analytic tests had not been run on it.
It still refused `IN (SELECT …)` in a temporary table's `CASE`, and by reading a filtered aggregate in a subquery still let the removed member read. Later fixes replaced it, and each bug's own file has its fix.
The test of signals now waits until an ended session's id is forgotten, as that patch had it. Not waiting was the likely cause of the failure above.

## Tests changed from 14e1b6a6 to b8d0887d

Checked independently, by reading. The others are as strict or stricter. These were weaker, and were read again at 3569c33b:

| Test | Weaker in |
|---|---|
| `until_starved` | See [B217](bugs/B217-compaction-starves-beside-writers.md). **Still to mend** |
| `analytic/fallback.rs` | 1ba3593b dropped its joined `unnest`, with no reason given. It came back, and was then replaced: see the last section |
| `exactness/comparisons.rs` | The `lead` default, the array element's sum and the negative value went with an undone fix, and no expected failure has them. Those of W145 and B202 now do, but fail on other queries too |
| `lost_commits_stop_no_writes.sh` | Stricter, but its witness is no longer restarted from disk. Strict again: one case restarts the safekeeper |
| `paused_cutover_sets_sequences_back.sh` | It passes with one counted round of eight. Strict again: it needs all eight |
| `importing/values.rs` | It no longer shows that the auditor is refused for nested `xml`. Strict again |
| `savepoints_over_many_partitions_fail_every_query.sh` | Any lost connection counts as B154, a crash too. Why the primary stops there is not traced. Strict again: it must pass, and a lost connection is no pass |
| CI's choice of scripts | It runs 175 of 290 mended cases: not the unstarred ones of classes C and B, nor those of K. Nor does it run U13's. **Still to mend** |

## Tests changed from 1669b5b7 to 3569c33b

Checked independently, by reading. New scripts were compared with their first forms, and with their finders'.

| Test | Verdict |
|---|---|
| `restarted_pageserver_stops_no_writes.sh` | Weaker. With 1,000 rows it failed at 1669b5b. f9cfbb15 took the fix out, and gave it 300,000 rows and a memory table of 4 MB, with which 1669b5b passes. The first case is back, unchanged, as L61's expected failure `pageserver_that_forgot_stops_no_writes.sh` |
| `primary_lacks_what_an_analyst_has_seen.sh` | Weaker: it tried its race for 45 s and its control for 10. It has its finder's 80 and 30 again |
| `login_that_is_behind_keeps_old_settings.sh`, `a_stored_setting_is_honoured…`, `alter_system_works_when_wraparound…` | As strict for `ALTER SYSTEM`, which now needs a reload (W130). The script was slightly weaker for `ALTER DATABASE` and `ALTER ROLE`, after which it reloaded too. It no longer does, and passes |
| `a_restore_does_not_take_a_lost_manifest_or_record_for_an_empty_one` | As strict. It deletes the new spare first, and `lost_manifest_is_not_rebuilt.sh` requires every row where that is left |
| `only_withdrawals_wait_for_a_silent_node…` | As strict: `DROP DATABASE` must still commit beside waiting sessions, and must now wait too (S23) |
| `gate.rs`, `gateway/holding.rs` | As strict. They signal by a statement's duration, since `RAISE LOG` now waits for held commits (K14) |
| `changes_are_lost_after_their_log_has_expired.sh`, `image_is_lost_after_retention_has_checked_it.sh`, `last_copy_stays_aside_without_its_log.sh` | As strict in what they check. Each has more time to set up, since one wait now counts from its own start |
| `tests/bugs/run` | As strict for the older scripts. It leaves the two new ones for Spark out, unless `SPARK=1` |
| `command.rs`, `placeholders_are_never_taken_for_data`, the tests that moved to `leases.rs`, `last_copies.rs` and `settings/syntax.rs`, the users of `moving.sh`, `moved_pageservers_spoil_the_lake.sh`, `handover_from_an_early_release_drops_late_rows.sh`, `s3.py`, the planted bugs' paths, the fuzz targets, the finders' other committed scripts | As strict |
| `gateway/security.rs`, `pageservers/merges.rs`, chaos, `failed_write_strands_a_prepared_transaction.sh`, `held_back_table_is_served_with_a_dropped_ones_rows.sh`, `backup_before_an_upgrade_is_no_way_back.sh`, `equal_manifests_hide_another_history.sh`, `passwords_are_guessed_at_full_speed.sh`, `index_goes_by_a_writers_session.sh`, and those mended above | Stricter, by more cases or checks |

## Tests changed from 3569c33b to 44735fb4

Checked independently, by reading, and by running where a result is given.

| Test | Verdict |
|---|---|
| `analytic/fallback.rs` | **Weaker.** Its joined `unnest` is another query now, which PostgreSQL answers by an index. The earlier one gets a hash join, and would fail at 0d2f2c1: `{20,20,30}` on the primary, and `{30,20,20}` for analysts. PostgreSQL gives the latter too with hash and merge joins off, and docs/sql.md leaves that order open. So it is no wrong answer, but agreement under a hash join is neither kept nor tested |
| `nan_in_a_point_loses_its_sign.sh` | **Weaker by one case**, the composite that the row store cannot send, whose fix was undone (B234). That case is unchanged in W135's expected failure `nan_loses_its_sign_without_the_row_store.sh` |
| `cache/main.rs`, `cache/large.rs` | As strict. They take the node's first directory, where they took its first entry, and assert the same |
| `copy_while_idle` in chaos | As strict. The check after the copy is unchanged, and is now also made before it. Limits, seeds and load are the same. A busy log has the safekeeper paused less often, which was a side effect of the set-up and not the fault under test |
| `database_takes_a_dropped_ones_oid.sh` | Stricter. A superuser now gives the OID, as the primary requires, and the table belongs to `pg_database_owner`. At 1669b5b that shows the leak, which the earlier grant to `PUBLIC` does not |
| The two `moved_pageservers_old_process…` scripts | As strict. Only their set-up waits for less, and a clean status is still required after each restart |
| `primary_lacks_what_an_analyst_has_seen.sh` | Stricter: 80 and 30 s again |
| `tests/bugs/open` | **Weaker by one script.** B212's `newer_role_cannot_use_the_row_store.sh` was listed as mended, and is now expected to fail, since its fix was undone. No other that had to pass has moved there |

## The older scripts, run as a whole at 0d2f2c1

Twelve of the cases from before 2422e60 did not pass. None showed a wrong answer.

| Script | Why | Change |
|---|---|---|
| Seven cases that use `sql/compare.sh` | They got PostgreSQL's answer from the row store, and took its notice for a difference | That answer with its notice counts wherever 0A000 did, and nowhere else |
| `pooled_answers_against_an_invalidated_stock.sh` | Stock's session sometimes read the queue of invalidations as fast as it filled, and so was not invalidated | It is stopped meanwhile |
| `bucket_is_exchanged_under_a_request.sh` | Writes now stop while the bucket is another history's, so its second round could not write | Each round waits for a write and a checkpoint first |
| `term_history_is_bounded.sh` | It forges terms in `control`, which a safekeeper now checks against `progress` and against the log's own records | The made-up terms lie in trimmed log, before the real ones. Forging `progress` too, or moving the terms before the log's start, still left the log's records naming other terms |
| `catalog_writes_hold_up_latest.sh` | 2.9 s against a limit of 2.6, at a load of 120 | None: it is U6's open rest |
| `prepared_clients_collapse.sh` | U13's, which is open, and cannot be set up beside others | None |

## Tests changed from 44735fb4 to 30926192

Checked independently, by reading. The commit 44735fb4 itself is included. New scripts were compared with their first committed forms, and not with their finders'.

| Test | Verdict |
|---|---|
| `restores_record_reaches_an_exchanged_bucket.sh` | **Weaker in one point.** It forbade any write of the record in the other bucket, and now forbids only one that names a restore. That is the cost of L23's fix. It is stricter in requiring that the request got there, and that the restore can be run again. It had been an expected failure |
| `handover_from_an_early_release_drops_late_rows.sh` | As strict for an acknowledged row, and stricter in requiring the handover to succeed. But the insert is now repeated for 30 s, so the new leader may be the one that takes it, and no row need fall into the gap. As before, a last count that gets no answer passes. It had been an expected failure |
| `sql/compare.sh`, `view_differs_from_its_query.sh` | **Slightly weaker.** PostgreSQL's answer after a notice now counts wherever 0A000 did, and that is any one notice, not only the row store's. Rows, order and errors are compared as before, and `MUST_ANSWER` is unchanged |
| `a_backup_is_not_misled…` in `bucket/backups` | As strict in what it asserts. Its two histories of one epoch now come from a copy without the index, since W179's fix keeps a backup from making them |
| `a_restore_goes_on_when_a_backup_from_after_a_split…` | As strict. Its set-up also waits until the position has expired. A restore that keeps to its first position is not tested there |
| `list_of_sizes_lacks_an_unlogged_table.sh`, `import_refuses_sound_indexes.sh` | As strict. Each was an expected failure, and is split. The sum and the sound indexes must now pass, and the plain list and the reader are expected to fail. No case is gone |
| `term_history_is_bounded.sh` | As strict. The same 100,000 terms, bound and count of rows, and it now requires that the file is large |
| `pooled_answers_against_an_invalidated_stock.sh`, `bucket_is_exchanged_under_a_request.sh`, `deployment_cannot_go_on_from_a_backup_before_a_split.sh`, the two `moved_pageservers_old_process…` scripts | As strict. Only their set-up has changed |
| `bucket/manifests` and `bucket/old_manifests`, `differential/engine.rs`, `half_dropped_database_stays_open_until_ddl.sh`, `deletion_reaches_an_exchanged_bucket_with_versions.sh`, those with only a new comment | As strict. The split of `manifests` keeps every line |
| The unit test of large manifests, `a_restore_can_be_killed_at_each_step`, `login_that_is_behind_keeps_old_settings.sh`, `nan_loses_its_sign_without_the_row_store.sh`, `past_calls_an_unmasked_overload.sh`, `prepared_creation_rereads_its_literals.sh`, `temporary_table_keeps_a_replaced_field.sh`, `logged_lines_hold_the_pools_backends.sh`, `unlogged_rows_after_prepare_cannot_be_saved.sh`, `removed_node_is_unknown_to_new_primaries.sh`, `contrib_extensions_come_over.sh` | Stricter, by more cases or checks |
| `tests/bugs/open` | No script that had to pass at 44735fb4 has moved there, and none was deleted |

## What the fixes cost the main job

`tidemark bench --rate 10000 --connections 200 --analysts 100 --bookings 500000 --time 120s` after `up --store-latency 2s..5s`, on 32 cores that ran nothing else. Old and new took turns, three times each.
Every run held the rate and its limits, with no wrong answer and no error. The host took 0.4 of a core during the last.

| ms | 2422e60 | 3092619 |
|---|---|---|
| Writes, median | 3.1, 2.9, 2.9 | 3.4, 3.5, 3.8 |
| Writes, p99 | 11.4, 10.3, 11.4 | 13.0, 13.6, 16.6 |
| From a commit to its answer, median | 23.6, 22.5, 23.0 | 23.8, 24.2, 24.7 |

## The record and the upgrades at 3092619

Checked independently, under default settings, on new seeds. Six runs had 602,569 acknowledged commits, none lost, and no wrong answer: seeds 933101, 933103 and 933203 on 15, and 933102, 933104 and 933201 on 18.
In 933102 a `verify` after an abandoned split did not end within 90 s, at a load of 725, which breaks P103. It was not traced. The next agreed in 12 s, and that fault alone passed on the same seed.
Losses of power, unlogged rows, jumping clocks and followed imports were not exercised.

Clusters of 47bbd8f, a6a0212, 7f11d97, 2422e60 and 0d2f2c1 opened whole on 15, with their past positions: stopped, killed, by `restart`, from the bucket alone, and from a backup.

## The record at 2fa8cb02

Checked independently, on new seeds, on 15 and 18: eleven runs had about 2.28 million acknowledged commits, none lost, and no wrong answer. Six used the project's and earlier checkers (seeds 8823101, 8823102, 8823104 to 8823106, and 8823201).
Five (8823301 to 8823305) mirrored random changes of rows and definitions on a stock PostgreSQL, under 322 faults, of which 98 were losses of power. They covered 100 of the 229 promises, at low rates, and tried none of the known issues.
At cba823a5, seed 771305 with two disasters had 59,670 writes and broke nothing.

## Tests that changed after 2fa8cb02

Judged independently, up to cba823a5. Those that took a restore's epoch to be the next number are as strict with the printed one, and so is W189's script, which sets its case up again if its pause comes late. Two were weaker:

- L66's expected failure is marked as a race, so nothing notices if it stops showing the bug. It stays so.
- `bucket roster::a_file_from_before_a_restore_gives_up_nothing` no longer showed that the second restore began an epoch. It now compares the two epochs.

A later check found that change stricter, and the repeated measurement in B238's script weaker: only its control is repeated now.
It also found `planted/fork.patch` weaker as evidence than at 2422e60. After a miss it got a scripted fault and another seed, so nothing shows that `OneWayPartition` catches it. That stands.

# The changed tests, checked independently

Read from 6473b158 up to **c434a36a**: each change to a test that existed at 6473b158, and each adopted script against its first form. Verdicts are from reading, unless they say *run*.
Runs used builds of 6473b158 and fb4eaf62. No Rust test was run, nor nextest's cut-off, nor any script on a build that has 1b601f50.

## Eased, or still accepting a bug

| Test | Verdict | Restore |
|---|---|---|
| `lib/compare.sh`, `lib/same.sh` | Stricter, but **a refusal still hides lost rows**. Both take any prefix of PostgreSQL's output before a last 0A000. *Run:* `TABLE t; SELECT f();` passes when `t` lacks its last row, or all. `same.sh` also judges nothing after a refusal | Judge each statement, as `refusals.py` does, without the short cut |
| `admission::long_computations_keep_nobody_out` | **Eased:** 47 places for 4. B882 has its own script | 4 places, or a recorded exception |
| `store/tests/s3.rs`, `a_copy_does_not_reach…` | **Eased:** the copy had to succeed, and now any error will do. The checks of both directories remain | Success, or the error for a replaced directory |
| `kept_literal_is_read_anew` | **Still eased:** autovacuum is off. Its twin with autovacuum is open with `Race:`, so any failed check there is green too | Remove the lines once B293 is mended. Until then the twin should take only B293's refusal for the bug |
| `crowd_delays_bystanders_that_look_like_it` | In CI again, but **eased** by a new `Race:`: only a hang or its set-up can fail it | Make its own load, and drop `Race:` |
| `new_partition_fails_under_two_like_indexes`, `parallel_dump_of_two_replicas_fails` | **Eased** by a `Race:` that their first forms lacked | Repeat the trigger until it is sure |
| `many_objects_hold_up_latest`, `updated_table_falls_ever_further_behind` | The 30 s are back. But 57P03 in the set-up was an error, and is now the expected bug. The second also retries any 57P03. Both have `Race:`, so they guard nothing | Exit 2 in the set-up, and the message's text |
| `bucket_is_exchanged_under_a_request` | The same check, but **gentler**: a loop restarts the store, which had to survive. L701's fix ends it on purpose | Nothing, if that cost stays recorded. Run the other scripts that exchange a running store's directory |
| `older_cluster_file_gives_up_commits`, `verify_passes_a_bucket_that_went_back`, `store_on_an_empty_directory_loses_commits` | Stricter, but "safekeeper", "bucket" and "store" match unrelated errors | The refusal's words, or exit 2 |

## Sound

| Tests | Verdict |
|---|---|
| The runner, `time-test`, nextest's limit, the summary, the heads' check | Stricter. An open script has 900 s for 180, but a time-out is an error |
| The other scripts that now require a refusal's words, both `engines.py` | Stricter |
| Scripts back in CI, `--snapshots`, the lost zone's 10 s, `cache::pins`, K18's script | Restored |
| `answered_begin_hides_an_older_now` | Stricter: the same load, and no margin. It was not run on a build with W293 |
| `totals.rs` | Stricter than at 6473b158. The exact count need come only once |
| `cutover.rs`, `branches.rs`, `unfinished_branch_ignores_new_options` | As strict or stricter, for the new behaviour. The cutover's old timing has a test of its own |
| `contrib_extensions_come_over`, `catalogs_are_read_beside_a_temporary_table`, L70's and W290's stored clusters, unit tests in the sources | As strict |
| The other adopted scripts | The same or stricter. The line that `answers_differ_in_rare_corners` lost is in `command_ids_are_zero` |

## Seen to fail

| Program | Result |
|---|---|
| Hangs, and ignores SIGTERM | 5 of 5 time out within 8 s, for a limit of 3: mended, open and `Race:` scripts |
| `cutover` or `backup` dies with other words | 4 of 4 are errors |
| They report success, and do nothing | 3 of 3 fail. The case `HOW=control` passes |
| Shows no transaction in `pg_stat_activity` | W293's script fails |
| A wrong value before a refusal | Both libraries fail. After one, only `compare.sh` does |
| 6473b158 | The rewritten scripts of W715, W717 (both cases), B765 and L705 fail, with their bugs |

## Still not in CI

- Scripts of L60, L67, L79, W9, W131, W145 and W148 that need a release which CI does not build. `run --check` does not notice that.
- 15 adopted scripts of open bugs, by `CI: no`. `old_row_makes_a_record_that_ends_the_term` gives no reason.
- `lost_zone_with_its_app_servers`, and the 2 s of `status`. U13, B62 and B154 still say `mended` and `CI: no`.
- `make test-earlier` succeeds, with a line that says so, in a clone without the history.

## What followed

These changes came after the check, and were not checked independently.

| Finding | Outcome |
|---|---|
| A last refusal hid lost rows | Both libraries judge each statement. Only a lone statement's refusal takes a short cut |
| The twin of `kept_literal_is_read_anew` | Any failure but B293's refusal is an error |
| Three refusals of one word | Two scripts take no refusal, since the program gives none. The third requires its sentence |
| Scripts that exchange a store's directory | The 23 in CI that move or remove a bucket ended as expected on b2da6e14, which has L701's fix |
| The 47 places of `long_computations_keep_nobody_out` | **Kept, as an exception.** It injects no fault, and places pin no cores. Its 78 s are forty of the gateway's waits of 2 s, on any machine. It kept 12 cores busy on the places of one, which took them from the fault tests beside it |
| 57P03 in the set-up of U6's and B55's scripts | **Kept.** It is those bugs' own symptom: `latest` is refused after many views, or after large updates. As an error it would fail CI by chance, as it did twice |
| `Race:` on three scripts, and what is still not in CI | Not changed |

# The changed tests, checked independently a second time

Read from c434a36a up to **a122083f**: each change to a test that existed at c434a36a, and each adopted script against its first form.
Verdicts are from reading, unless they say *run*. Runs used builds of 6473b158 and b2da6e14. No Rust test was run, nor any script on a later build, nor CI.

## Eased

| Test | Verdict | Restore |
|---|---|---|
| `lib/same.sh` | Stricter for lost rows, but **eased for a wrong value that comes once**. After a refusal it drops the answer that it got, and judges a second session. *Run:* such a value before a refusal failed at c434a36a, and passes now | The old check of the prefix, and `refusals.py` too |
| `lib/compare.sh` | Stricter, but it judges only the second session too. *Run:* a row that is lost once beside a refusal passes both libraries, as before | Have `refusals.py` judge the first session's answers |
| `failed_cutover_has_opened_the_copy` | **Eased** by a new `CI: no`, "since it waits for minutes". *Run:* its two cases show B904 in 50 and 57 s on b2da6e14 | Remove the line |
| `old_spare_takes_the_uploads` | Its verdict is stricter, and it fails on 6473b158 and passes on b2da6e14 (*run*). But it watches 30 s for 70, gives its set-up 120 s for 30, and no longer looks at the uploads. **The control that its head names is gone** | The 70 s, no `uploading for shard` in the old spare's log, and the new spare `ready` |
| `only_reads_log_without_room` | The new bound is a real check: 497 kB on b2da6e14 (*run*). But nothing asserts any more that a read which is answered did prune, so that control may go idle unseen | Assert that the `COPY` logs something |

## Sound

| Tests | Verdict |
|---|---|
| Both libraries, for rows that are always lost | **Mended.** *Run:* each fails for a last row or all rows lost before a 0A000, after it, and for a last row in a transaction. Right rows beside a refusal pass |
| `older_cluster_file_gives_up_commits`, `verify_passes_a_bucket_that_went_back`, `store_on_an_empty_directory_loses_commits`, `kept_literal_is_read_anew` | Stricter |
| `position_of_another_history_is_taken` | Stricter. *Run:* it shows W709 on 6473b158, and C829 on b2da6e14 |
| `duckdb_finds_no_null_in_a_renamed_column` | It takes one more refusal, W842's, for one table in 1.4.4. It takes no wrong answer, and fails on 6473b158 (*run*) |
| `frozen_primary_answers_a_stale_read`, `extensions_indexes_outlive_eviction_and_failover`, `s3.rs`, `cutover.rs`, the promise check's namespace, the earlier releases' session | As strict |
| `old_machine_returns_and_leads`, `removed_primary_leads`, `old_reader_admits_whom_the_rules_shut_out` | Stricter. *Run:* each shows its bug on 6473b158, and passes on b2da6e14 |
| `second_round_of_a_cutover_misses_a_revoke`, `conflict_is_called_behind`, `range_operator_misses_an_overload_without_a_cast`, `duckdb_finds_no_null_without_a_count`, `lost_middle_branch_is_never_deleted` | As strict or stricter. *Run:* each fails on b2da6e14, which lacks their fixes |
| `moved_safekeeper_never_catches_up`, `new_spare_pageserver_is_never_asked` | *Run:* each shows its bug on 6473b158 |
| `duckdb_cannot_join_on_a_numeric` | As strict: 2.0.0 is now its control |
| `lib/deployment.py`, and the other adopted scripts | The same, but for heads, paths and form |

## From a clean clone

Reading `.ci/run`, the Makefile and their scripts showed no wrong order and no race. The packages are installed one after another, and before the stages that use them.
`run --check`, the links' check, `cargo fmt`, and shellcheck and ruff on the changed scripts pass.
One weakness: the first stage runs outside `make`, so it lacks the Makefile's addition to `PATH`, and fails where `cargo` is only in rustup's folder.

## What was done

`same.sh` has both checks again. The cutover's script is in CI. The old spare is watched for 70 s, its uploads count, and the new spare must be ready.
The `COPY` was first made to assert that it logs, and that failed in the next full run. The assertion was wrong, and was taken back: without room a read may prune a few pages, but need not.
By reading, the session's earlier query had already stopped its pruning. So no test requires that a read which does prune is answered.
A row that is lost in only one session, beside a refusal, still passes `compare.sh`.

# How the fixes after 2422e60 were checked

## Changed tests

Those marked so were checked independently, by reading.

| Test | Verdict |
|---|---|
| The cutover's tests, `stock_source`, the fallback's two, `bits_that_flip…`, `outside.rs`, `outside.py`, the script on yen | Checked: as strict, or stricter |
| Chaos's route for a split's addresses | Checked: as strict, but one-sided partitions are not tried on that route |
| `an_image_that_differs_from_the_lake_is_not_published` | Checked: weaker in one point, since nothing asserted that the earlier cut keeps the wrong rows. It does again |
| `other_engines_compare_json_as_text.sh` | Checked: weaker, since any `ConversionException` counted as a refusal. It is again as it was at 2422e60 |
| `Cluster::down_unsaved` in ten places, `is_listed`, `interrupted_command` | Not checked yet |
| `paused_cutover_sets_sequences_back.sh` | Not checked yet. A cutover now ends just after it lets writers in, so the second pause can come too late. That no longer counts as a failed set-up |
| The older bugs' scripts now have the fallback on | Not run again as a whole |

## Failures that were seen once

- `stock_recovery` failed at a load of several hundred, because the oracle's directory lacked the log's first segment. Either the directory was deleted under it, or
  `restore_segments` found a gap in the archived log, which would be a bug. Not traced.
- In the same minutes three tests failed with "cannot start threads", and `a_rollback_with_one_witness` lost a primary. Several suites ran at once on a machine with 32,768 process ids.
- `signals::a_signal_reaches_the_session_that_it_names_and_no_other` failed once at a load of 150, and not in 400 more runs. Its message was lost.
- SeaweedFS once did not start within 120 s, at a load of 130.

## An unfinished attempt

A patch against 3e9e43c7 made seven scripts of `tests/bugs/again` pass once each: those of B192, B193, W141, S28, C61, B198 and B200. It was not applied, since the gateway's and the analytic tests had not been run on it.
It still refused `IN (SELECT …)` in a temporary table's `CASE`, and by reading a filtered aggregate in a subquery still let the removed member read. Later fixes replaced it, and each bug's own file has its fix.
The test of signals now waits until an ended session's id is forgotten, as that patch had it. Not waiting was the likely cause of the failure above.

# Tests that failed in the first full run with the numbered layout

The run was of b2da6e14, on a machine with a load of 100 to 480 from other clusters and builds.

| Test | Cause | Done |
|---|---|---|
| `promises/a_minute_of_faults` | It broke no promise, but had time for only one fault. By reading, it spent 64 s going through the whole machine's `/proc`. The disk was nearly full just then too | It has a namespace of processes to itself |
| `branches::in_a_bucket_create_and_delete_may_be_killed_at_each_write` | A discarded branch left an object behind | Mended in the product |
| Three of `bucket/old_disks`, within seconds of each other | Their safekeepers' imprints were gone from `/dev/shm`. A starting safekeeper removes those whose directory it cannot see, and other clusters were being run just then with a private `/tmp` and the same `/dev/shm`. That fits, and was not reproduced | Nothing. Give such clusters a `/dev/shm` of their own too, as the promise check does |
| `query/temporary_table_keeps_old_enum_labels` | It also gave `SET tidemark.read_at` to the primary, its oracle, which ignored that until W708 was mended | The oracle gets `latest`, which is what it read before |
| `s3::objects_are_plain_files_that_keep_their_tags_across_a_restart` | It left its first store running, which now holds the directory | It stops that first |

The queue took 2,108 s, and its tests 36,609 s of CPU, so 19 minutes of 32 cores. `tests/times.tsv` now has the 380 tests that had no time.

## The next run, of c5eb7acc

It had the machine nearly to itself, and its queue took 1,909 s.

| Test | Cause | Done |
|---|---|---|
| `log/only_reads_log_without_room`, on 15 and 18 | A new assertion was wrong: see [883](883-later-changed-tests-checked-independently.md). Run by itself, it then showed that on 15 a parallel query still pruned 116 to 194 kB. Its workers take a snapshot of the catalogs as they start, which lets them prune again | Pruning is stopped after the executor's start too |
| `import/follow_locks_a_quiet_sources_tables` | It counts a query in the source's log by its text, which had gained a `WHERE`, and so waited until it was killed | It looks for the new text |

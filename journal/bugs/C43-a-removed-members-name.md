# C43: `safekeepers replace` took a removed member's name, and never ended

**Found** by independent testing of the operator's commands, with the three below.

**How it showed.** After the log files of removed safekeepers were deleted, the next new member got the name `safekeeper-1` again, on another port. Running nodes
kept the old address for that name, so it stayed "joining".

**Cause.** Used names were known only by their log files, which no document says are state.

**Fix.** The safekeepers keep a mark for every member that they have ever had, so the census is asked too. Counting on from the highest number would not do: the highest
may be the one that was removed. The log file still speaks for a newcomer that never joined.

**Test.** `failover`: `a_removed_members_name_is_not_used_again_once_its_log_file_is_gone`.

## Its neighbours

| | What happened | Fix | Test |
|---|---|---|---|
| B87 | With the founding superuser `NOLOGIN`, `verify` failed, also at the end of `import`, and the URL of `rows-at` was refused | They choose a superuser as the other commands do: of the position for the row store, and of now for the analytic endpoint. `rows-at` asks the catalog only after a refusal, since it must work without the transcoder | `verify_and_rows_at_do_without_the_founding_superusers_login` |
| B88 | `import` failed on a table that is hash-partitioned by an enum. An enum hashes by its labels' OIDs, which differ in the copy | The rows go in through the topmost such table, in its order of columns, and its partitions' digests are compared in sum. `import` also names each `ALTER ROLE ALL SET`, which it does not copy | `partitions_by_an_enums_hash_come_in` |
| | `restore --to` made a cluster with the default options for TLS, the gateway and the lease, so a copy of one with `--tls-on-loopback` took plain connections | It keeps them. Its certificates are still its own, since the source's are for other addresses | `a_copy_keeps_the_options_for_tls_and_for_the_gateway` |

That left B88 for partitions of different owners, or with a foreign one among them: through the parent, one owner's checks could run with another's rights.
Now the copy's labels get the source's OIDs as they are made (`import/src/labels.rs`), so every row stays in its partition. The way through the parent is gone, and `--follow` takes such tables too.
The test now has a partition of another owner, and compares each row's partition.

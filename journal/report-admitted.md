# Items that the documents admit, at a6a0212

Eleven scripts. Each has a control, which passed (1 of 1 each). None has met a fixed build, and no fix below has been built.
Paths are under `crates/`. No run lost a commit.

| Item | Class | Script | Result |
|---|---|---|---|
| Disks and passwords, **new** | C | `full_log_disk_ends_every_node.sh` | Reproduced, 2 of 2 |
| Disks and passwords | C | `file_size_limit_ends_query_node.sh` | Reproduced, 2 of 2 in each of two cases |
| Roles | S | `cut_off_node_takes_a_withdrawn_password.sh` | Reproduced, 2 of 2 |
| Roles | S | `cut_off_node_honours_a_revoked_grant.sh` | Reproduced, 2 of 2 |
| Hangs | C | `moved_store_stops_uploads.sh` | Reproduced, 2 of 2 in each of three cases |
| Hangs | C | `handover_leaves_no_primary.sh` | Reproduced, 2 of 2 in each of two cases |
| Hangs | C, P | `one_of_two_safekeepers_emptied.sh` | Reproduced, 2 of 2 |
| Hangs | C | `reset_password_waits_for_ever.sh` | Reproduced, 2 of 2 |
| Status | P | `failing_bucket_is_all_well.sh` | Stalled: reproduced, 2 of 2. Full: only a delay of about a minute |
| Status | P | `status_overstates_what_the_bucket_holds.sh` | Reproduced with two shards (counts below); not with one |
| Disks and passwords | P | `commands_fail_after_password_change.sh` | `verify`, `usage`, `checkpoint --compact`: reproduced, 3 of 3. `up`: **not real** |

## Roles

### 1. S: a cut-off query node takes the superuser's withdrawn password, with no bound
After `ALTER ROLE postgres NOLOGIN PASSWORD 'new'` has returned, the old password logs in on the node and reads at `available`.
`query.roles_age_max` does not apply: set to 3 s, the login still worked after both pauses (1 s, and 12 s more), and the code has no other limit.
The superuser who *may* log in is refused meanwhile.
- Promise: "Logins and privileges are PostgreSQL's, as they are now". limits.md admits the login, but not that it is by a withdrawn password or without end.
- Likely: it takes a node that is behind from before the change. That password is the one in every node's file and in `tidemark status`, so the one most likely to be changed after a leak.
- Cause: `query/src/server.rs:160` (login), `query/src/session/queries.rs:199` (each statement), `query/src/tables.rs:61`.
- Fix: delete the exception, and hold the founder to the same bound as all roles, at login too. For looking at data in a long outage, let the node take
  the key that is derived from the cluster's secret, as the primary does for `reset-password`. That is no role's password, so it cannot be stale.
  `up` and `verify` would log in by it too (see 11).

### 2. S: a cut-off query node honours a revoked grant for a minute
An open session at `available` read the table 58 times after `REVOKE` had returned, while the transaction endpoint refused it. It was refused at 59 s, both times.
**So the documented bound holds**; this is as limits.md says and no worse.
- Likely: low. It takes an open session, and a node that is behind.
- Cause: `query/src/session/queries.rs:201`, `query/src/positions.rs:236`, the default at `node/src/config.rs:173`.
- Fix: this is a choice between two promises. A node cannot tell "I am cut off" from "there is no majority", and the runbook promises `available` in the second.
  The cheap and exact one: a default `roles_age_max` of zero, meaning that `available` first confirms the roles as other positions do (`positions.latest`), with the minute as an opt-in.
  That costs `available` in an outage, and INTERFACE.md's "does not wait". To keep both, a commit that changes roles or grants must wait out the lease of any query node
  that has not confirmed it (the script allows `REVOKE` 100 s). That is new mechanism in the commit path. A default of 5 s shrinks the hole, and does not pass the script.

## Hangs

### 3. C: the same bytes under a new ETag stop uploads until a restart
The local store is stopped, its directory moved with `cp -a`, and started (`HOW=move`); or one object is replaced by its own bytes. `checkpoint` had not ended after 65 s, and the status said "All is well".

| `HOW` | Stops | CPU in 65 s | Trace |
|---|---|---|---|
| `manifest` | Log and layers, so also trimming | 45 and 51 s: the loop has no pause | No "cannot write" line, and no problem in the status |
| `head` | Cuts and Iceberg | 2 and 3 s | A warning in the log |
| `move` | Both | 53 and 46 s | The same warning |

`tidemark restart` cures it, and `verify` then passes (once, by hand).
- Promise: "When the store is back, the backlog goes up by itself"; "put the object back from the bucket's own versions".
- Likely: moderate on the local store, since moving it is the natural cure for a full disk, and its ETag has the inode (`store/src/bucket.rs:56`). On S3 I expect the same bytes to keep their ETag unless encryption or a multipart copy changes it; not tried.
- Cause: `pageserver/src/remote/bucket.rs:210` fixes `mode` before the loop, and `:214` has no pause. `lake/src/head.rs:102,108` drops `found` when its contents are equal.
- Fix: when the object that is read back equals the previous one, take its version for the next try. That is safe, as no two manifests or heads have the same bytes. Pause on every
  turn of the loop, and report a concern after a few. It is the same loop as C5's (a lost manifest), so mend them together.

### 4. C: `handover` ends a working leader although nobody can boot
`CASE=log` needs **no race**, which is worse than was thought: both pageservers answer but have been cut off from the log for 10 s, and are 504 bytes behind. The leader commits. `handover` ends it, and
both primaries say "could not boot: no pageserver has reached ...". None led when the command gave up a minute later. `CASE=dead` is the known window just after the pageservers' death. With 6 s between (the control) the handover is refused and commits go on.
- Promise: with no pageserver "commits go on as long as the primary has the pages"; the command's own text says that it takes "pageservers that are not far behind". Its error, "no other primary has taken over", does not say that the old one is gone.
- Likely: low to moderate. From reading, pageservers whose ingest has stopped or waits for room look the same, and an operator who sees trouble tries a handover.
- Cause: `primary/src/succession.rs:108-110` takes "under 16 MB behind" for "will catch up". `primary/src/throttle.rs:48,100` keeps the last answer for 2 s, and `:105` gives a lag of 0 when there is none.
- Fix: judge by work done. On a request, note the commit position, and give way only when a poll that *began after the request* shows every shard at or past it, and an offer that was made after it has come. Say in the error whether a leader is left.

### 5. C, P: with two safekeepers, the "always safe" emptying of one stops the cluster
The emptied one stays "catching up", no primary leads, and the status says "Wait, and watch the lag fall". `restore` and `up` then brought back all 100 rows (1 of 1). The control has three.
- Promise: the runbook's "always safe". Likely: low, but `up --safekeepers 2` and `safekeepers resize 2` are accepted with no such warning in the documents.
- Cause: `quorum/src/rejoin.rs:62` wants a majority of the voters to remember, and a leader after that; of two that is both. `monitor/src/diagnosis.rs:105` gives the advice.
- Fix: do not touch the quorum's rules. Refuse two as a goal in `up`, `deploy` and `safekeepers resize`/`remove` (`tidemark/src/options.rs:43`, `safekeepers/mod.rs:58`): it is less available than one.
  Say "with three or more" in the runbook. When those that remember can be no majority, have the status name `restore`. The script accepts a refusal by `up`.

### 6. C: `reset-password` waits for ever
With a leading primary that takes logins, and both pageservers down, it printed nothing and had not ended after 90 s.
- Promise: "It needs a leading primary". Likely: low.
- Cause: `tidemark/src/password.rs:22` calls `feed/src/replicas.rs:115`, which tries without end. From reading, `:15-16` also switches off both timeouts, so a lock on the role's row waits for ever too.
- Fix: one deadline around the whole command, with a sentence that names what is down (`lasting_outage` in `positions.rs:61` does that for `checkpoint`).

## Status

### 7. P: "All is well" while the bucket takes nothing
The bucket is outside the cluster (`--store s3://`), with a commit each second.
- **Stalled: real.** All 20 looks from 60 to 85 s said "All is well". In a run of 215 s the first problem came after 180 s, when `object_store` gave up its own retries.
- **Full (every write fails): only a delay.** The first problem came just after 60 s, and it stayed for the remaining 18 looks, in both runs. With `HOW=full`, which `run` leaves out, the script fails (2 of 2), but only by 2 of 20 and 3 of 21 looks at its limit of 60 s,
  so do not weigh that much. A quiet pageserver tries no upload for up to 60 s (`pageserver/src/ingest/mod.rs:106-112` skips a turn after any flush, which is also more than restore.md's "usually 10 to 40 s"). The publisher tries every 10 s, and only logs its failures.
- Promise: "`tidemark status` says what is wrong". Likely: in every outage of the store. Nothing is lost by it.
- Cause: `node/src/bucket.rs:43` keeps the default retries (180 s), inside which nothing is reported; `pageserver/src/remote/bucket.rs:244` is the only report; `lake/src/bucket.rs:103` and `lake/src/head.rs:109` only log.
  `monitor/src/diagnosis.rs:142` wants over 16 MB **and** over 300 s, so, from reading, a quiet cluster whose uploads have stopped without an error (3) is well for ever.
- Fix: judge by work done. Wrap the store once in `node/src/bucket.rs`, to note the oldest request that is still out and the last failed write, and show a problem after 20 s. Drop the condition on bytes for the log.

### 8. P: `archived_lsn` is past what a restore reaches, with several shards
`restore --to` of the very position that the status shows is refused, "the bucket does not reach to there". With shard 0 down, the status showed "behind by 784 B, 6.4 s" while no log had been archived for a minute.

| Run | Looks refused |
|---|---|
| `CASE=down`, final (ends at 5) | 5 of 74, 5 of 79 |
| `CASE=calm`, every node up: final, and an earlier form of 55 s | 5 of 71; 2 of 62 |
| First form, 22 s with no fault and then 22 s with shard 0 down | 0 of 26; 17 of 26 |
| `CASE=down`, an earlier form of 45 s | **0 of 50, and it passed**: no shard had uploaded in that time (see 7), so I made it 90 s |
| One shard (the control) | 0 of 114 |

`CASE=calm` depends on the two shards being out of step, and may pass.
- Likely: any cluster with two or more shards, for seconds at a time, and for as long as shard 0 cannot upload. The warning about the backlog is fed by the same figure.
- Cause: `monitor/src/survey.rs:104` takes the greatest of all nodes, but only shard 0 archives log (`pageserver/src/remote/publish.rs:227`).
- Fix: take the greatest of shard 0's pageservers and the safekeepers, and judge the backlog by the least of the shards.

## Disks and passwords

### 9. C, new: any node aborts at the first log line that it cannot write
With only the disk of `logs/` full, commits go on. Then the leader is killed, an ordinary failover, and **the waiting primary, all three safekeepers, both pageservers, the gateway and the query node all end**. Only the store, which had nothing to say, lives.
- Promise: a full disk on a pageserver, a query node or the store costs "only time"; "A waiting primary takes over in under two seconds".
- Likely: moderate wherever standard error is a file, as under `up`; probably not under a journal. Logs are not bounded (U10), and a role can fill them (B15, C16).
- Cause, from reading, and borne out by the cases of 10: `tidemark/src/main.rs:295`. `tracing_subscriber::fmt()` has `log_internal_errors` on, so after a failed write it calls `eprintln!`, which panics as standard error has just failed. The hook at `:278` aborts. The message is lost with it.
- Fix: `.log_internal_errors(false)`, or a writer that drops errors; and deny `print_stderr` and `print_stdout` in Clippy.

### 10. C: a limit on file size ends the query node
faults.md's untraced "a limit on the size of files still stops it" is here a crash, and no stall. `CASE=log`, set up as the harness does it: the node cannot write "cannot cache" (`lake/src/cache.rs:183`) to its log, and ends by SIGABRT, as in 9.
`CASE=signal`: outside the harness nothing ignores SIGXFSZ (`chaos/src/faults/machines.rs:170` does it for the node), which ends it. With the log on a pipe and the signal ignored (the control), the node lives and `latest` is right, so the cache copes. Spills were not tried.
- Fix: that of 9, and ignore SIGXFSZ in `main`. Take the `trap` out of the harness, and have it fail when a node ends that it did not end.

### 11. P: commands after `ALTER ROLE postgres PASSWORD`
- `verify`, and `usage` (not in A54), fail with "password authentication failed", 3 of 3. The only cure, `reset-password`, puts the withdrawn password back.
- `checkpoint --compact` does not fail, as A54 says: it **exits 0 and silently leaves out its commit** (3 of 3), and so keeps what it replaced: 13,810 kB against the control's 10,343 kB, until the next commit and compaction (2 of 2).
- `down`, `up` and `restart` work, and the new password stays (3 of 3). **That part is not real**: `tidemark/src/up.rs:124` takes a refused login for an answer.
- Likely: high. Cause: `primary/src/rows_at.rs:51`, `tidemark/src/verify/mod.rs:222`, `usage.rs:51`, `positions.rs:45,52` (which drops any error; it also has `NoTls`, so I expect the same under `--tls-on-loopback`). From reading, `bench.rs:55` too.
- Fix: the one safe way to connect that S1 needs should log in as `password.rs:30-36` does, by the key that is derived from the cluster's secret; `rows-at` and the query node must take that key (see 1). Let `positions.rs:52` say that it could not commit.

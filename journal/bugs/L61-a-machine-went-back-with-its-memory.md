# L61: a machine went back with its memory, and a commit was lost

**Found by** independent testing of the known issues.

**How it showed.** One safekeeper was down during a commit, and a second went back with its imprint. The primaries restarted, and the four nodes that knew of the commit were paused for 8 s.
Rows `a b` became `a c`. When those nodes answered again, writes went on, and the status called them behind.

**Cause.** The two were a majority that was sure of its disks, and silent witnesses held an election up for 0.4 s. The third safekeeper refused the new leader, and only logged that.

**What cannot be done.** To the two, this is just what a dead third member looks like, and the cluster must survive that. So any wait must end.

**Fix.**

1. A machine that goes back loses its connections. A candidate whose connections to a majority have not seen a leader waits up to 30 s for every voter, and one question's time for each other witness, unless every gateway answers with the commits that it has passed on.
2. If it gives up, it skips a million terms.
3. The leader holds each voter's committed position, and what each pageserver has read, against its history, and refuses writes while one lies outside it. Both say so in their status. A member that was written off does not count.

**Wrong guess.** The first version lacked step 2. In the new script the majority had also forgotten a term, and gave it a second leader, whose records had the same lengths.
The third safekeeper came back, saw its own term and position, and followed, with another commit in its log.
With step 2 it refused the leader, but still gave its log to a pageserver, whose ingest stopped. A member that refuses now serves no reader.

| Considered, not built | Why not |
|---|---|
| Waiting for ever, as after a reboot | One dead safekeeper and a restart of the primaries and a gateway would need an operator |
| Waiting in every election that lacks a voter | A machine that dies with a safekeeper and the leader would stop writes for 30 s |
| Holding what a witness has `seen` against the history | It may be the bucket's position, and has no term. A pageserver's testimony has a new, optional field instead |

**Cost.** Up to 30 s for an election with a safekeeper away, if no candidate has stayed connected and a gateway is down or new. Nothing on a commit's path.

**A moved safekeeper** that is started on its old directory was excepted from the promise too. It loses nothing, and the exception is gone.

**Tests.** In `tests/bugs/admitted`: `machine_that_goes_back_with_its_memory_loses_a_commit.sh`, `lost_commits_stop_no_writes.sh` and `moved_safekeeper_returns_to_its_old_directory.sh`.
The second fails on d792f16 with the safekeeper as its witness. With the pageserver it passes there too, since that one finds the bucket to be of another history. No test needs the pageserver's new field.

## A gateway that knows better

A gateway that returned did not stop writes, since it knew a position and not its term. It now keeps how far it saw each of the last 256 terms commit, and the leader holds all of those against its history.
Keeping only the newest would not do: the gateway hears of the new leader within 25 ms of its return, before it is asked. The route is new, and an older gateway is simply no witness.

**Cost.** One uncontended lock in place of an atomic, for each group of commits in the gateway.

**Test.** `tests/bugs/admitted/gateway_that_knows_better_stops_no_writes.sh`, which fails at 1669b5b.

## What is left

The commit is missed if all who know better stay away for 30 s. No fix is possible: every message that the others get is the same as in a cluster whose third safekeeper died before that commit, and that one must go on.
`tests/bugs/admitted/machine_goes_back_while_all_who_know_stay_away.sh` is expected to fail.

A query node knows no term, and does not stop writes. Nor does a restarted pageserver that had the commits only in memory.

**Wrong guess.** One that has them on disk seemed not to either, so the leader was made to refuse writes while a pageserver is beyond its commit position. But the script's rows had never left that memory.
With more rows, 1669b5b stops writes too, by the comparison with the bucket, and the rule was taken out again. `restarted_pageserver_stops_no_writes.sh` keeps that case.

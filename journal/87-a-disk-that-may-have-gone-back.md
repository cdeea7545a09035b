# A disk that may have gone back

**Problem.** A safekeeper on an old copy of its disk looks like one that crashed. Until now only *witnesses* could tell: peers and primaries by their marks, and
pageservers, query nodes, gateways and the bucket by their status pages. Independent testing found three holes in that (L24, L25, L26), beside U1, which was known.
Each was another way for all witnesses to be absent, or not to be asked. More witnesses would not end that, and they ran outside the simulation.

**Choice.** A member that cannot vouch for its disk is in doubt, and the quorum does not rely on it. The argument is in the quorum's README.

## Who is in doubt

| Option | Result |
|---|---|
| Every member that has restarted | Tried in the review. Safe, but after `kill -9` of two, one's return is no longer enough, and nine existing tests failed |
| A boot id on the disk | Not built. It misses a directory that is exchanged, or a write that is lost, on a machine that keeps running |
| A flag on tmpfs | Not built, for the same reason |
| **The imprint on tmpfs: promise, followed term, roster, incarnations, log end** | Taken. One `pwrite` of about 150 bytes for each group, and no sync. The mutations `ImprintHoldsLog` and `ImprintHoldsPromises` show that both halves are needed |

The existing `Mark` would not do as the imprint: its position is zero between a vote and the new leader, and it lacks what a member has saved of the others' incarnations.
A member that is moved to a copy, and later moved back, must not find the imprint that fits the old copy (`nor_does_an_old_copy_that_the_member_is_moved_back_to`).
So the file was first named by the member's address, and not by its directory. Copies of one cluster in separate network namespaces then took each other's imprints, and started in doubt:
a benchmark and two tests hung that way. Now the directory names the file, and a start removes the imprints of other directories with the same address in the same namespace.

**A disk that is behind its imprint is only in doubt,** though it is known to have gone back. Treating it as lost is stricter when two disks go back, but then putting back a copy of a whole
stopped cluster, bucket and all, would leave three lost members and need a restore. It also keeps one path for both causes.

## What a member in doubt does

The first design only kept it from being counted until it had caught up. On paper that leaves a hole: a candidate holds a vote that the member has forgotten, the member
becomes sure and helps the old leader to commit, and then the candidate's second vote arrives. Rejoining already closes that hole, with incarnations. So a member in doubt
*rejoins*, with two differences: it may vote once it has registered, and "a majority of intact members" became "a sure majority, or everyone". That one predicate,
`Attendance`, now serves elections, rejoining, the status and the command. The phase `Starting`, with its wait of one lease for peers, is gone.

| Also considered | Why not |
|---|---|
| A leader whose lease has lapsed ends its term (the review's fix for L26) | It rests on a clock, and costs a failover where processes were only killed |
| Counting a lost member as heard by its report, as the trial did | A report can be older than the ballot. It now *abstains*: it promises the term like a voter |
| With five members, four votes in place of all five | Enough for one old disk, and not for two. "Everyone" covers any minority |
| A new version of the protocol | `tidemark restart` could then not upgrade a running cluster. No message changed its layout. `Abstained` is a new reply, which an older candidate cannot decode, and so never counts |

## Going on without a member

The command raises the missing member's mark to a tombstone, which the existing gossip saves and spreads. No message was added. Declaring the doubtful disks *sure* would have been
simpler, and wrong: the missing member could return with a later term and win an election with the other history. It may also know a term that the others have
forgotten, and would take a new leader of that number for the old one, so the others skip a million terms (`WriteOffSkipsTerms`).

## What was deleted

Elections no longer read `/status`, wait 4 s for silent nodes, or track which look at the bucket began when. What is left is the last check for the cases outside the
promise: pageservers, query nodes and gateways give a typed `Testimony`, and the candidate itself
says when the bucket must be read. That answer holds until any incarnation changes, so it needs no clock, and is in the simulation. The refusal of writes beside a forked bucket uses the same type.

**Cost.**
- With three safekeepers, a reboot of one while another is down stops writes until that one is back, or an operator acts.
- A query node or gateway that is slow to answer is no longer waited for. That matters only outside the promise.
- A machine that goes back with its memory passes for sure. If its process then restarts, the election no longer waits for the bucket, nor the member for its peers, as they did after any restart.

## What failed

- **The first storm found nothing.** With rollbacks at random moments, 3,000 seeds passed with `ImprintHoldsLog` removed: some peer's mark nearly always told. It now also cuts some members off,
  appends, and takes just those writes back, and finds each of the four rules that it is asked for.
- **That storm then found a livelock** (five members, two of them empty). The candidate took a member that abstains for always willing, so ballots reached voters and abstainers in turn, and their pauses
  after a vote never ended together: 113 terms, and no leader. `would_vote` now covers abstaining too.

## Found by independent testing

| Finding | Cause | Mend and test |
|---|---|---|
| A copy from before `resize` from 1 to 3 elected a primary alone, and lost a commit. A gateway used to stop that | "Every voter" was judged by the roster on the old disk. Of three or more, another voter knows of each change; of one or two, none need. The storms begin with three or five | If the imprint shows it, the member is lost (`disk_from_before_the_cluster_grew`). After a reboot, such an election reads the bucket's list of safekeepers too (`a_disk_from_when_there_was_one_safekeeper_elects_nobody`) |
| After `up --port` there and back, a stale imprint vouched for an old disk | An imprint vouches for any disk that is *ahead* of it, so any run that cannot update it leaves a trap: another user's, another machine's, an earlier version's | A start that finds no imprint draws a token, for the imprint and for the file `lock`. Earlier versions empty that file at each start, which a field in `control` would have needed a new format for (`an_imprint_does_not_vouch_for_a_disk_that_has_run_without_it`) |
| Two reboots while the store was away stopped commits, with every node up | I had deleted the fallback to the pageservers' earlier looks as needless. Its test still passed, because killed processes no longer reach that path | It is back, in six lines (`so_do_safekeepers_that_have_rebooted`) |
| One machine went back *with its memory*, and lost a commit beside a gateway that knew of it | I had deleted gateways and query nodes as witnesses, thinking that they mattered only when a majority goes back. But such a machine has an imprint that fits | They testify again, typed, and without being waited for (`a_gateway_is_a_witness_when_one_machine_has_gone_back_with_its_memory`) |

## What is left

- A machine that goes back with its memory is found only by witnesses, as before.
- `down`, `restore` and `up` still take positions from status pages, and so do the leases on rights (`primary/leases.rs`) and trimming (`pageserver/remote/trim.rs`).
- The fault harness and the promise check have no fault that reboots a machine. Removing `safekeeper::imprint_path` of a stopped safekeeper is one.
- An election among sure members does not wait for a gateway or query node that is silent. [Journal 121](121-a-slow-witness-is-waited-for-again.md) brought that wait back for members in doubt.

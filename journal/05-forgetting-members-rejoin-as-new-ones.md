# A member that has lost its memory rejoins as a new one

## The problem

A safekeeper can come back with an empty disk, or an old copy of its disk. Catching up its log is not
enough. It may have voted, and a candidate may still hold that vote. If it now helps the old leader to
commit, and the candidate then gets one more vote, an acknowledged commit is lost. The scenario
`wiped_member_has_voted_for_a_candidate` does exactly that. We knew of it from the literature on diskless
recovery (Michael, Ports, Sharma and Szekeres, 2017), not from a failure.

## Options

These were weighed on paper. Only the last was built.

| Option | Against |
|---|---|
| Catch up, and take over the greatest term of a majority | The majority may not have heard of the candidate yet. Removing `ForgottenVotesAreDiscarded` gives this design, and loses a commit |
| Also let votes expire, and make a wiped member wait that long | Durability would rest on clocks. So far only fresh reads do |
| Force an election before the member counts again | The forgotten vote can be for a later term than that election's. And each wipe would cost a failover |
| Remove the member and add another, through the log | Needs changes of membership, which are not built, for a case that must heal by itself |
| **Incarnations: the member registers a new number with a majority, and votes carry the numbers** | It needs a majority *of the others* to rejoin |

## The choice and its cost

Incarnations; [the quorum's README](../crates/log/quorum/README.md) has the argument. The same small vector
that carries them carries each member's highest known term and position, which is what exposes an old
disk. So an empty disk and a rolled-back one take one path.

With three members, one wiped and one down, nothing is committed until the one that is down returns, even
if the leader lives. That is two failures of three, and we accept it.

## What was guessed wrong

- The design asked that no election adopt less than a pageserver has consumed. A position is not enough:
  a stale member's uncommitted tail can be longer than what was consumed. Pageservers report the term too.
- A member's (term, position) falls legitimately when a new leader cuts its tail, which would have been
  taken for a rollback. The position is now left out of the mark from the promise until the cut is done.

## How far the simulation can be trusted

300,000 seeds (1.27 million terms won, 11.5 million records committed) found no violation, and none was
ever found in the unmodified protocol. That alone proves little, so each of the 18 rules was removed in
turn. Of the first 1,000 seeds, so many failed:

| Seeds that failed | Rule removed |
|---|---|
| over 100 | the lease, the wait after a start, sync before acknowledging, saving a vote, cutting a divergent log, catching up before counting |
| 7 to 70 | the poll, one vote a term, believing witnesses, fetching only agreed log, refusing old terms |
| 1 or 2 | term before length, counting the lease from asking, committing only the own term (and that one only as a stall) |
| none | drift, the pageserver as witness, and both rules about forgotten votes |

Random search is nearly blind to the rarest orders, which are the ones that matter here. So each rule has
a scripted scenario, and `simulation/mutations.rs` checks that it fails, for the right reason, without it.

# A stale `latest` after a hidden rollback

**How it showed.** `every_kind_of_fault_alone` failed once in CI, after dozens of clean runs: 9,652 stale reads in
the seconds after `HiddenRollback`. No commit was lost.

**Cause.** A came back with an old disk, along with B, which had been down. The election rightly waited for C, since
a pageserver had read more than A and B held. But a query node asks only a majority for their log ends, and A and B
were one. It was told an old end, had already applied that much, and answered at once.

**Why it was missed.** In that fault the query nodes have nearly all of the log, so the answer is stale only if a
commit that a client later reads is in the last 100 ms, which the pageservers were kept from, and the query falls in the
short time before C returns. The simulator had the scenario and an analyst, but the analyst asked only in the random
runs, whose rollbacks always have a witness among the safekeepers.

**Options.**

| | Cost | |
|---|---|---|
| Ask the pageservers in each round, as an election does | A request to each for every query, and a paused one delays all | no |
| Count a restarted member once all its peers have answered | Nothing, but a peer's memory of it may be 50 ms old | no |
| Count a restarted member once it has had all of a leader's log | After a majority has restarted, `latest` waits for a primary | **chosen** |

The leader has passed the pageservers' veto, or has run throughout and is a witness itself. So `latest` is now safe
whenever commits are. While a restarted member that is needed for a majority catches up, commits wait too, so the wait
adds little. The rule is `RestartedMemberCatchesUpForReaders`; without it the scenario gives a stale position every time.

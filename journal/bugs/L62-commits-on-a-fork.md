# L62: machines that went back acknowledged commits on a fork

**Found by** independent testing of the known issues.

**How it showed.** All machines went back with their imprints, and the store took 2 to 5 s for a request. Commits were acknowledged until a pageserver had read the bucket, and `restore` then gave them up.

**Cause.** An election waited for the bucket only if the safekeepers were in doubt.

**Fix.** A candidate that [has been out of touch](L61-a-machine-went-back-with-its-memory.md) also waits until a pageserver has read the bucket since its start.

**Cost.** A cluster's start waits for that reading, and for 30 s if the store is away. The wait ends, since commits must go on without the store.

**Remains.** A store that is away for longer. And processes that are all resumed with their connections hold no election: only a lease on the bucket would stop those, and commits would then need the store.

**Test.** `tests/bugs/admitted/machines_that_go_back_acknowledge_on_a_fork.sh`.

**Why the rest has no fix.** When every machine has gone back, only the bucket differs from a cluster that never made the later commits. That cluster is promised commits while the store is away, and without asking it.
So either both commit or neither does. Writes stop once a pageserver has compared the bucket with the log.
`tests/bugs/admitted/machines_go_back_while_the_store_stays_away.sh` is expected to fail. Resuming processes with their connections takes virtual machines, and has no script.

# W164: the primary lacked a commit that an analyst had read

**Found by** independent testing of clients' records against the promises.

**How it showed.** A committing backend was paused at random moments. About once in 200, an analyst read its row, and a later `UPDATE` on the primary did not find it. Nothing was lost.

**Cause.** Analysts see a commit by its record, and the primary by its list of running transactions, which the backend leaves a moment later. Any other reply sends the record on.

**Fix.** A backend notes how far the log is written as it begins to commit. A request that finds log beyond such a note announced as committed waits until that commit is visible (`stragglers.c`).
So a request waits only for a backend that has been held up for a round trip to the safekeepers, and only once that is past every lock.

| Not taken | Why not |
|---|---|
| Holding the log back at a commit that is not visible | Under load there always is one, and the ring could fill behind it |
| Waiting for every commit that has been handed to the supervisor | Exact, but under load most requests would sleep |

**Cost,** not measured. Two atomic operations for each commit, and a bit for each backend is read for each request. A backend that is frozen in those microseconds holds all requests up, as one with a lock of the log does.

**The first form had two holes.** It went by the gate, which the supervisor opens a moment after it has told a safekeeper of the commit. The position is now stored before any message that carries it is sent.
That was found by reading, and has no script: two processes must be frozen within microseconds of each other's step.

And nothing waited for a `COMMIT PREPARED`, since that had caused [C68](C68-a-failed-commit-prepared.md). Its note is now cleared by a handler around the statement, before any error is sent, and does not count while it waits for a lock.
A request then waits until the statement ends or begins to remove files ([B248](B248-commit-prepared-stalls-everybody.md)), since the transaction's state is another process's.

**Tests.** In `tests/bugs/history`: `primary_lacks_what_an_analyst_has_seen.sh`, which fails at 1669b5b, and `primary_lacks_a_prepared_commit_that_an_analyst_has_seen.sh`, which failed at 0d2f2c1 in its 164th try.

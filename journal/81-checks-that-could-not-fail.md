# Checks that could not fail

Three checks passed whatever the system did. Each was written so that an ordinary event would not fail it, and the same
leniency hid everything else.

| Check | Why it could not fail | Now |
|---|---|---|
| Waits for a metric to be 0 | A series that the node did not report was read as 0, because several are registered only at their first event. One assertion, on the gateway's `long_visits`, could read a series that was not there | `Cluster::metric` waits for the series and fails without it. The gateway, the lobby and a pageserver that does not publish register theirs at the start |
| Audits with `rows-at` during faults | A fault may keep one from starting, so its errors and its output were dropped. Had it never started, or always crashed, no run would have said so | Each error is recorded and judged like a client's. A crash, or not ending, is a violation. A last audit, with no fault, must be answered |
| That a replica keeps its pages when the image that replaces them is lost ([journal 29](29-an-image-is-made-at-a-cut.md)) | The replica nearly always rebuilt the image before the test lost it | The replica is paused until the image is lost, and the uploader is held before it can publish another. Without the mend the test failed both times that it was run |

The other way for metrics was a second, lenient method for the series that come late. It would have been used wherever the strict one was
inconvenient. A dashboard has the same trouble as a test with a series that is absent, so the nodes were changed instead.

## A forked history in the real system

A leader that goes on alone was already planted. It shows as `VanishedRead`: its transactions are in no final list. `ForkedHistory` is a read whose
transactions all survive, but in another order, so some transaction must run in both histories. That takes two bugs at once: the leader
that goes on alone, and a gateway that sends a transaction again to its successor. `planted/fork.patch` is the second.

At first two runs found only vanished reads. The transactions that were sent again reached the new leader before any other writer, so each
list had the same beginning in both histories. With a pause of 400 ms before them, a run of a minute found 11 forked reads.

## Tests that were changed along with the design

All were read again by somebody who had not changed them. Three had lost something, and have it back.

| Test | What was lost |
|---|---|
| `exactness/outside` | Three extreme numerics are now in the lake as PostgreSQL's bytes, and the test looked only at the word in front. It now decodes them and compares |
| `exactness/differences` | That `VACUUM FULL`, which the status recommends, brings back a table that could not be read |
| `cache` | Two tests gained an `UPDATE`, since a plain load no longer pins its pages, and are as strict about pinned pages as before. But nothing then damaged the pages of an open load, which must now come back from a pageserver |

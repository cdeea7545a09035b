# A slow query on a replica

## The problem

A standby stops its replay while a query can still see a row that the log removes. Every read at `latest` then waits too.
With PostgreSQL's delay set to 2 s, the prototype's reads had a p99 of 2.7 to 2.9 s.

## Options

| Option | Against it |
|---|---|
| A short delay alone | Kestrel's busiest rows are pruned thousands of times a second, so even a look-up is in the way |
| `hot_standby_feedback` as it is | One forgotten session keeps every dead row on the primary |
| Cancel only a query that has the pruned table locked | It may open that table later, and would then miss rows |
| **Feedback for the first second of each snapshot. An older one is cancelled as soon as it is in the way** | On a busy database, a query of over a second fails with 40001 |

The second is `tidemark.replica_snapshot_time`. No answer rests on the feedback, so it may be lost, late or sent to a deposed primary.
A backend whose client does not read heeds no cancel, and is ended.

One that is inside a long call heeds none either, so after 2 s the replica boots again (B406). That first went by the flag that PostgreSQL sets on a backend that it cancels, which it does not set for a buffer's pin.
The test found that by chance, when its query took its snapshot after the update. A wait for a pin now counts too, and has a case of its own.

## What the black-box check found

- After an update of a large table, its probe of recovery scanned that table on a starved machine, and was cancelled for 126 s on end. That is the price above. The probe now reads a small table.
- Twice in 36,791 reads a table was empty, at a snapshot from just before its rewrite. One read in ten was a `COPY`, which in any PostgreSQL takes its snapshot before its locks.
  The history did not say which reads those were. A `SELECT` behind a rewrite has a test of its own now. The check at first stopped reading that table by `COPY`, which only hid the case.
  Since W405 was mended, a `COPY` behind a rewrite is refused with 40001, and the check reads by both again.

# Full safekeepers refuse only writes

## The problem

Independent testing stalled the store until three disks of 300 MB were full. Nothing slowed the writers. The safekeepers hold the same log, so they ended together, on writing `spare.new`.
Each start then failed on writing `control`. So with the store back, the log was neither archived nor trimmed, and there was no commit or `latest` for 90 s, until the test grew the disks (2 of 2 runs). Nothing was lost.
A pageserver said that the store was failing: its write waited for a comparison with the safekeepers' log, and the wait counted as the store's.

## Where to stop the writers

Every reply, a read's too, waits for the WAL that has been written. So reads go on only if no WAL is written that a majority cannot take.

| Option | Verdict |
|---|---|
| Hold the log back in the supervisor, as the throttle for pageservers does | Not built. Reads would queue behind the writers' WAL |
| Refuse at the commit, as on a fork | Not enough. A refused transaction has logged its rows by then. At Kestrel's 17 MB/s, clients that try again would use 320 MB up in 20 s |
| **Refuse before the statement, interrupt one that is under way, and refuse at the commit whatever is left** | Chosen. The script's ten kinds of statement log less than 1 MB together, on a table of 200 MB |

Autovacuum waits instead, since after an error it would begin again each minute. A small transaction is slowed before its first write, where it holds no row's lock.

## When

| Option | Verdict |
|---|---|
| Slow from 80% of the disk, and refuse from 95% | It would refuse a cluster with 40 GB free on a terabyte that it shares |
| **Refuse at a floor of at most 320 MB, and slow through the last fifth of what the log can have** | Chosen. The same as the above on a disk of its own, but for the smaller floor |

A safekeeper gives two *positions*, and not its free bytes. They do not change as the log grows, so an old answer is still right, a member that lags needs no allowance, and the majority is found as for a commit.
They travel by a call of their own, in version 3 of the protocol, which safekeepers serve beside 2. A field in the acknowledgement would have changed the version that commits use, which must be equal on both sides, and been on the commit path.
The status has no address for a safekeeper that was added since the primary's file was written.

A voter that has been silent for five seconds is left out, so that a full one is then needed. It was 1.5 s at first: with one disk full, a hiccup of another member would have become errors.

## A disk that gives nothing

| Option | Verdict |
|---|---|
| A ballast file that is deleted when the disk is full | Whatever filled the disk takes that too. It remains as the last resort |
| **Own the blocks** | Chosen. Segments are allotted before log is taken for them, three lie in reserve, trimmed ones are kept, and `control` and `start` are exchanged with a spare |

A member with no segment left drops appends and reports no gap. Otherwise the leader would send it the same megabytes again and again.

## Results

On a machine with a load of 60 to 160, with disks of 300 MB, and a build without full optimisation. These are single runs.

| | e56d42f9 | Now |
|---|--:|--:|
| 200 commits a second and a bulk writer: no commit after the store's return | Over 90 s | 1.6 s |
| The longest gap in `latest` meanwhile | Over 90 s | 0.4 s |
| Safekeepers that ended | 3 | 0 |
| The same, while another program takes every free block, after two failovers and three reboots: writes resume in | Not reached | 2 s, on tmpfs and on ext4 |

**Cost.** 48 MB more on each safekeeper's disk, and ten small calls a second from each primary, served off the commit thread. With room, a statement reads two more words of shared memory,
and an append compares two positions. No write or sync is added. The commit's latency was not compared, since the machine was too busy to show a difference.

**Remains.** [The primary's limits](../crates/oltp/primary/LIMITS.md#while-the-safekeepers-are-full) list the WAL that is still written. File systems that copy on write were tried only as an injected fault.

**Test.** `tests/regress/log/full_safekeepers_refuse_only_writes.sh`, on 15 and 18. Each of its three cases fails at e56d42f9.

## A writer with no transaction id

Checked independently: `CREATE INDEX CONCURRENTLY` that was under way took the whole reserve, and then nobody could log in (C290).
Only a transaction with an id, or a vacuum, was interrupted. Now every statement that logs in bulk is, but for a query or `COPY TO` that has not written.

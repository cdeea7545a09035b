# The clock's mark is a flag in the commit's header

## The problem

`c/stamps.c` marks the first commit after a boot, and any that follows a step back of the clock ([W17](bugs/W17-a-time-that-came-twice.md)).
The mark was a replication origin, because nothing else here could have one. A prototype of the change stream showed what a decoder makes of that:

- Debezium dated the commit 2000-01-01, in 3 of 3 failovers. A commit with an origin is stamped with the origin's time, which was zero.
- A subscription with `origin = none` lost it without a word: 60,000 rows of 60,001.

## Options

| Option | Against it |
|---|---|
| A no-op record before the commit, as the prototype's author advised | Commits overtake each other, so the no-op must name its transaction. Every reader of marks then keeps a set of ids from one record to the next: the ledger, its snapshots (a new format), and both scans of a restore, which begin in the middle of the log |
| `XACT_COMPLETION_APPLY_FEEDBACK` in the commit | `synchronous_commit = remote_apply` sets it too, so a stored log of such a user would read as one long step of the clock |
| **`XLR_CHECK_CONSISTENCY` in the record's header** | None found |

That flag asks redo to compare a record's pages with their images. A commit has no pages, so redo does nothing with it, and decoding masks it out.
No setting can put it on a commit: `wal_consistency_checking` is pinned, and even `all` leaves out resource managers that cannot mask a page.
So no stored log has it. The shim sets the entry of PostgreSQL's own array for the one record.

## Cost

None. The record is 16 bytes shorter, no stored format changes, and a mark is still read from one record alone. The origin is still read as a mark, for stored logs.
An earlier release that meets the new log sees no marks, and treats it as it does the logs from before marks: it refuses more times, and answers none wrongly.

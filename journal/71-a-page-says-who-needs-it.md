# A page says who needs it

**The problem.** A written page stayed in the primary's cache until every transaction that was running at the write had ended
(journal 03). So a `pg_dump` or an index build pinned all that anybody wrote meanwhile, and a full disk is a failover. A reader from
outside showed it with no writer at all: one read-only scan set hints, and held 588 MB in a cache of 64 MB.

**How it got past us.** It was in `docs/limits.md`, and a test even demanded it. We had asked only whether a page can go too
early, and had taken "one long transaction" for a rare mistake. At 12 TB it is the nightly backup.

**Options.** Only the last was built.

| | Trouble |
|---|---|
| Wait only for transactions that have an id | A concurrent build has none, and an ordinary one has, and would still pin everything |
| Wait for the process that writes the page out | That is rarely the one that changed it |
| Wait for those that hold a writer's lock on the relation | One open update of `booking` would pin all of `booking` |
| Put command ids in the log, as Neon does | It needs a fork of PostgreSQL |
| **Judge by the page's bytes** | It must know all that the log lacks, so there is a rule for what it does not know |

**The choice.** The shim's README has the table of reasons. Two ideas made it small. A page with contents and no LSN has never
been logged, whoever made it, so it stays. And a page of a file that a running transaction has begun stays unless it is of a kind that
is known to be logged. That is the rule for index types that nobody has read.

That alone would leave a long writer's own pages pinned, and a load of 1 TB is such a writer. But one statement gives all its rows
one command id. So the shim notes one id for a transaction in each 32 MB of a table, and puts it back into fetched pages. In
`cache/pins.rs` a transaction that has written 100 MB with two statements pins under 20 MB, where they meet. A transaction of a
million one-row inserts still pins all of its pages.

**What we nearly missed.**

- A visibility map's bit is cleared, and its page unlocked, before the heap record is logged. The old rule covered that by accident.
- `CREATE INDEX CONCURRENTLY` uses a vacuum's cycle id without being a vacuum. We read PostgreSQL's own list of cycle ids.
- The cache wrote a shared buffer to disk and then took its checksum, while others may set hints in it. A pinned page could so be taken for
  damaged, which ends the incarnation. We found it by reading and never saw it. It now copies the page first.

**Extensions.** RUM writes an unlogged index's init fork through generic records, which do nothing for an unlogged relation. Stock
PostgreSQL has it on disk after a checkpoint; we never had it. Our only extension in the tests was `bloom`, which is careful. The commit
of a build now logs an extension's init forks, and its pages that have no LSN. Logging such pages whenever they are written was the other option. It would
unpin a GIN build too, but log each page many times, and a fetched page would come back with an LSN and hide its next change.

**Evidence.** `cache/pins.rs` runs random statements, savepoints and cursors on a cache of 1 MB, and compares with the same on a temporary table. Five
deliberately broken versions each failed it: without restoring ids, and without the rules for a differing id, combo ids, multixacts and cycle ids.
With a sixth, which let a GIN build's pages go, the test did not end within a minute. No test has been seen to fail without the rules for
visibility maps and for an upsert's token, whose races last microseconds.

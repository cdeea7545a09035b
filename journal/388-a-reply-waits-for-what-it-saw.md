# A reply waits only for what it saw

## The problem

A reply was held until all the log that had been written was on a majority, and a read also for a round of heartbeats, which a safekeeper answers only between two syncs.
So a stepwise booking waited for the disks four times, and one slow sync was felt four times over. With 16 connections we were slower than replicated PostgreSQL.
[Journal 222](222-replies-still-wait-for-all-commits.md) left this out for want of an argument. That is now in [the shim's README](../crates/pg/shim/README.md#why-a-reply-may-be-early), and the rounds are in [journal 389](389-roll-calls.md).

## The options

A throw-away prototype had shown the gain, on nine cores. These are its writes a second over the peer's, with 16 connections. Its runs at 2 ms had a slow disk, which flatters it.

| | 0 ms | 1 ms | 2 ms | |
|---|--:|--:|--:|---|
| One sync, and every reply waits for all the log | 0.77 | 0.69 | 0.71 | What we had |
| A reply that the safe log explains waits only for a round | 1.07 | 0.80 | 0.98 | **Chosen** |
| And no round for a bare count of rows in a write transaction | 1.04 | 0.88 | 1.05 | A deposed primary would answer "UPDATE 0" from stale rows |
| No rounds: the lease alone | 1.11 | 1.01 | 1.03 | A read would rest on a clock |
| Reading at an older, safe snapshot | | | | Not built. In a write transaction it breaks isolation with no fault at all: A locks a row, writes elsewhere and commits; B gets the lock, and misses A's write |

## Where this differs from the prototype

| The prototype | Now | Why |
|---|---|---|
| One bit: safe, or in doubt | A position | A reply that shows a fresh commit waits for that one, and for no later log. The gateway also hears of the commit before it shows it, which an election relies on |
| The bit took the place of the mark | A second mark. Either lets the reply go | No reply is later than it was. A gateway that cannot reach the safekeepers, or meets those of an earlier release, needs no other mode |
| The horizon was PostgreSQL's `xmin` of replication slots | It is the unpinner's own `xmin` | The change stream's slots and the horizon would each have overwritten the other |
| A table of ids and their ends, in which a missing id was doubt | Commits are announced before they are visible, in entries that ids share and that only grow | Beside one long transaction the horizon stands still, and every row that was older than the table would have been in doubt. Subtransactions now count too |
| A version that was not found was doubt | Its deleters are looked up | Every update that is not HOT leaves such an entry, and so does every insert under way at the end of an index |
| Each backend doubted its caches after an invalidation | Every reply needs the last commit that had invalidations | One rule, which needs no look into any cache |
| Doubt ended at what looked like a ReadyForQuery in the bytes | At the message itself | A row can end with those six bytes, just where a frame ends |
| Doubt of a plan ended with its request | With its transaction | A portal can be resumed, and a stored id read back |
| No index-only scans, foreign keys, `ON CONFLICT`, `FOR UPDATE` or `serial`, and not on 18 | All of those | They pass the same door |

A commit now also clears the note that its backend has used a sequence. Before, the next read in that backend, of whichever session, wrote all the log that there was.

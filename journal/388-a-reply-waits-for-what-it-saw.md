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

## Measured

[Journal 389](389-roll-calls.md#measured) has each part by itself. This is `bench-commit closed-loop --connections 16 --peer-connections 16 --delay-ms 0,2 --seconds 5 --bookings 300000`, before a call began with its request.
It had ten cores of a machine whose other 22 were compiling, under a load of about 100. The disk was shared too.

| Acknowledgements | Tidemark, writes a second | Replicated PostgreSQL | Ratio | Goal |
|---|---|---|--:|--:|
| At once | 7,292 · 5,899 · 5,164 | 7,886 · 7,324 · 7,314 | **0.81, missed** | 1.0 |
| 2 ms late | 2,676 (2,516 to 2,701) | 3,770 (3,595 to 4,038) | **0.71, missed** | 0.8 |

**It has not been measured on a quiet machine.** There each waking is cheaper, and we have more of them than the peer.
The second goal is at the edge of the arithmetic. The mix has 1.65 replies that wait for each write, and the peer has one. If a commit takes C and a roll call R, the ratio is at best C / (C + 0.65 R):
with the peer's 4.2 ms and 2.1 that is 0.75. More needs a commit that is quicker than the peer's, or a reply with no round at all, which the table above rules out.

## Tests, and what they missed

`tests/gateway/early.rs` drops the log between the leader and the safekeepers and lets the heartbeats through, so that a commit stays unsafe for as long as the test likes. Eleven bugs are planted against it, and all are caught. At first two were not:

- The probe for a sequential scan chose its plan by `SET LOCAL`, and that command was doubt already.
- The probe for a cached value called a user's function. After that the gateway sends the next session to another backend, where it plans anew.

Independent testing then found [two changes that are no row versions](bugs/W420-an-early-reply-showed-a-prepared-rollback.md). Sixty other pairs of a change and a probe held, and so did 517,000 answers under 53 faults, 400,000 of them early.
It also found that [the horizon kept dead rows](bugs/B424-the-horizon-kept-dead-rows.md) from `ALTER TABLE`, and in other databases.

Read replicas came to hold rows by the unpinner's `xmin` too, on the same day and in another file. The two merged without a conflict, and would each have overwritten the other. `c/horizon.c` now holds the older of both.

The older bugs that are planted in C do get their name, by the change stream's patch. Both of the gate's were caught in three minutes, though not in one on this busy machine. But the one for snapshot isolation had slid to before the level is set, and did nothing. A hunk that names a line which comes to stand twice still applies.

## Not built

| | |
|---|---|
| Sequential and bitmap scans | They skip versions inside the heap. A position for each table's last writer would cover those of quiet tables |
| `RETURNING id` | It could wait for just the sequence's last record |
| Replies under a timeout for idleness | They wait in the backend, so that the timer does not run meanwhile |

# One sync, with a seal

**Most groups of commits now take one sync. With syncs of 0.4 ms, that alone takes 16 connections from 6,200 requests a second to 11,800.** [The safekeeper's README](../crates/log/safekeeper/README.md#one-sync) has the argument.

## The problem

Since [L64](bugs/L64-a-last-group-cut-twice.md), a safekeeper synced the log and then `progress` before each acknowledgement. A commit waits for the rest of the group that is under way, and then for its own, so it paid for three syncs.
At the peak a group took 1.7 ms, of which the log's sync was 0.4 ([journal 289](289-the-peak-after-batches.md)).

The second sync is what tells a torn tail, which must be cut, from damage, which must not. Both show as a wrong checksum. With one sync, something else must prove that the write never ended,
and **the only proof is a sector that still is as it was before**. So every design must know the old contents.

## Options

| Option | Against |
|---|---|
| `progress` beside the next group ([journal 88](88-two-syncs-side-by-side.md)), or just after the acknowledgement | L64 |
| Keep a doubtful tail until peers have been asked | The same record damaged on two disks would be cut without a word |
| Write each group twice in one sync | Twice the bytes, and two damaged copies pass for a tear |
| Fill every segment with a pattern, and end each write with a seal that the next overwrites | Below |
| A file of checksums of each recycled segment's sectors | It still lacks the write's end, and adds a file to keep in step |
| **A seal behind the segment, with the old sectors' checksums** | One more request to the disk in the same sync. Files are 8 kB longer |

The pattern came first. A model of it gave no wrong verdict in 40,000 trials, and two simpler rules failed that model. A prototype that measured only its cost took 16 connections from 0.51 of replicated PostgreSQL to 0.77.
But every segment is then written twice, which is 48 MB a second more at the peak. A seal that is overwritten leaves the verdict to a damaged record's own length, which takes a search for the flipped bit.
And a zeroed last sector takes the seal with it, so the member would not know its own end, and could not be mended.

The chosen seal is `progress` once more, written *before* the sync, with what tells whether that sync ended. It reads no record. **Whatever it cannot vouch for takes the old two syncs**, so scars, large groups, few voters and old disks need no new rule.
Under Kestrel's writers, a safekeeper made 1.00 to 1.01 syncs a group.

## What it gains

**A model disk.** Everything in memory, with each of the safekeepers' syncs held for 0.4 ms. Ten cores, three of them for the commit path's threads. `pgbench` through the gateway, with 60% one-row inserts and 40% `SELECT 1`, in runs of 3 or 4 s that took turns.
"Spacing" is [journal 336](336-messages-are-spaced-evenly.md), at 50 µs.

| | Requests a second, 1 connection | 16 | 64 | An insert's median with 16, ms | With 64 |
|---|---|---|---|---|---|
| Before | 1,059 · 1,120 · 983 | 6,164 · 6,224 · 6,382 | 20,525 · 20,444 · 23,473 | 2.31 · 2.29 · 2.23 | 2.59 · 2.54 · 2.27 |
| One sync | 1,532 · 1,735 · 1,296 | 10,932 · 11,789 · 12,277 | 31,412 · 33,276 · 35,887 | 1.29 · 1.22 · 1.16 | 1.56 · 1.49 · 1.46 |
| Spacing | 1,105 · 1,124 · 962 | 7,883 · 7,988 · 8,282 | 26,105 · 25,679 · 25,297 | 1.83 · 1.83 · 1.79 | 1.91 · 1.95 · 1.94 |
| Both | 1,488 · 1,636 · 1,340 | 12,932 · 13,451 · 13,024 | 37,218 · 41,002 · 35,023 | 1.11 · 1.06 · 1.09 | 1.34 · 1.26 · 1.44 |

**The real disk** was shared with several other clusters and builds, and its sync wandered between 0.17 and 0.48 ms from one run to the next. Kestrel's writers with 16 connections, in runs of 5 s that took turns:

| | Writes a second | The log's sync just then, ms | At 12,000 a second from 600 connections: held for each transaction, ms | The sync then |
|---|---|---|---|---|
| Before | 4,696 · 7,545 · 3,115 | 0.28 · 0.17 · 0.48 | 4.78 · 3.32 · 1.95 | 0.41 · 0.25 · 0.20 |
| One sync | 6,659 · 8,522 · 6,029 | 0.34 · 0.23 · 0.34 | 3.06 · 1.78 · 1.71 | 0.48 · 0.26 · 0.28 |
| Spacing | 6,009 · 6,672 · 6,262 | 0.25 · 0.20 · 0.21 | 4.39 · 4.12 · 2.63 | 0.34 · 0.35 · 0.21 |
| Both | 5,922 · 8,668 · 8,024 | 0.42 · 0.23 · 0.24 | 2.81 · 2.45 · 2.90 | 0.39 · 0.35 · 0.45 |

The writers' p99 at 12,000 a second was 45 to 286 ms in these runs, whichever the build, and shows nothing.

**At 40,000 a second**, one run of ten minutes on a quiet machine had this and the spacing, among many other changes (`a96b2e1a`). Replies were held for 2.4 ms a transaction, against 3.4, and a group took 1.1 ms, against 1.7.
In the five minutes without steal, the median second's p99 was 13 to 14 ms, against 17 to 19. **The whole run's p99 was 182 ms**, lost in the five minutes with steal.

| One writer on that disk: 12 kB, 1,300 times each, in turns | The fastest tenth, µs | CPU, µs |
|---|--:|--:|
| Two syncs | 183 | 200 |
| One, with no seal | 86 | 107 |
| One, sealed | 105 | 114 |
| The same, in a file that was made by writes of 256 kB, and not one of 16 MB | 87 | 80 |
| The same, with `O_DIRECT` | 97 | 84 |

This kernel caches a file in units as large as the writes that made it, and each small write walks a whole one. So filler is written 64 kB at a time.
The kernel's count of bytes written by a process goes by those units too: it said 290 kB a group.

**Against PostgreSQL with two standbys**, both with 16 connections, by `bench-commit closed-loop` on ten cores, in runs of 6 s that took turns. The test suite filled the rest of the machine and the disk.
**A slow disk flatters us**, since the peer syncs twice in a row, so these do not show that the goals of 1.0 and 0.8 hold on a quiet machine. There they were 0.57 and 0.58 before.

| Acknowledgements' delay | Tidemark, writes a second | The peer | The medians' ratio |
|---|---|---|--:|
| 0 | 3,174 · 3,335 · 3,203 | 3,676 · 3,374 · 3,232 | 0.95 |
| 2 ms | 2,068 · 2,026 · 1,958 | 2,254 · 2,462 · 2,340 | 0.87 |

## What it costs

- A safekeeper runs about 1.4 times as many groups, for about the CPU that its two threads took. Each still writes 8 kB besides the log, so **it writes more bytes a second, not fewer**.
- A sector that tears within itself now passes for damage, as [the limits](../crates/log/quorum/LIMITS.md) say. The plan was to cut it once all other members lack those records.
  But that is also how a damaged last record looks beside a disk that has gone back, and there waiting is what saves the commit. So it waits.
- After a reboot, a lost or zeroed newest segment takes the seals with it. That member rejoins as one with an empty disk, where before it was mended. After a mere crash nothing has changed.
- A loss of power takes up to half a second of the peers' marks, as it always did on an idle member. The commit position is in the seal.

## Checks

`disk/power_cuts.rs` runs the real directory: 120 losses of power, each with one torn state and three damaged ones, over filler and over recycled contents. Seventeen bugs were planted in turn:

| Planted | Caught by |
|---|---|
| Never torn; always torn; torn only if all sectors are old; the end before the write is the one after it | The random trials |
| Zeros, or ones, count as telling; only one copy is read; no commit position; seals are passed over without an imprint | The same |
| A new segment, or an unsealed group, does not sync `progress`; a cut keeps the seals | The same |
| The series is ignored; a lost seal is ignored; a new `control` does not sync `progress` | A case each |
| Bytes that are written as they were count as telling; a scar is sealed | **Missed at first.** Each now has a case |

L64's script passes unchanged. `a_failed_write_of_progress_is_not_missed_though_the_janitor_meets_it_first` asserted that no group is acknowledged while `progress` cannot be synced, which no design with one sync can keep.
It now writes a group too large for a seal, and a second test has the timer's sync fail.

## Wrong guesses

That `two_members_mend_each_others_last_group_after_a_loss_of_power` would try the seal. A term's first groups take two syncs, so it passed without reading one. A second case commits three groups first.

## Checked independently

217 random losses of power on the real programs, with about 115,000 acknowledged commits. A preloaded library took back unsynced sectors and `progress`, beside damaged records and seals, missing segments, lagging peers and failovers. No commit was lost.

**One outage was new (C331).** The seal landed and the group's first sector did not, and a bit had flipped in the acknowledged log of that sector. The sum covered the whole sector, so it no longer passed for unwritten, and the safekeeper waited for records that nobody had.
The first sum now begins where the write does. All the bytes that tell lie there, so it proves as much. The mended build came through 108 more such trials. Damage to the replaced bytes themselves still looks like a half-written sector.

*Seen once, and not traced:* a flip inside a scar, another near it on a second disk, and a lagging third left both damaged safekeepers stuck. That code is older than seals.

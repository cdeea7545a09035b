# Two syncs side by side

**Problem.** Since U2, a safekeeper synced the log and then `progress` before each acknowledgement. The study of the peak put the two at 0.56 ms of a group's 1.07, and one sync alone at about half.

## Why the second need not come after the first

`progress` tells damage from a torn tail. If it lags, then after a loss of power a damaged record in the part that it lacks is cut, though it may have been acknowledged.
That is a disk that has gone back by its last writes, and [the quorum bears one](87-a-disk-that-may-have-gone-back.md):

1. `progress` lags on disk only after a loss of power. A killed process leaves it whole in the kernel's cache.
2. A loss of power takes the imprint, so the member starts in doubt. If the disk alone lost its cache, the imprint is ahead of the log, with the same effect.
3. `progress` is written after the sync that it tells of, so it is never ahead of the log, and a torn tail is never taken for damage.

A cluster's only voter is its own majority, so it keeps the two syncs in a row. Damage to the last group on *two* of three disks, in one loss of power, is now a majority that has gone back. Before, they mended each other if it hit different records.

## Options

`cargo bench --workspace --bench log`, cut to 3 s for each rate, in the development build, with the three taking turns. **The machine's load was about 125 on 32 cores, and others used the disk**, so a sync took
ten times its usual time, and only the counts and the order of the medians mean anything. A fourth run of "in a row" hung on a clash of imprints (journal 87).

| | Syncs a group, at 500 a second | Commit p50 at 500 a second, ms | At 40,000 | p99 at 40,000 | `progress` lags by |
|---|--:|---|---|---|---|
| In a row | 2.1 to 2.2 | 14.7, 6.8, 6.8 | 16.1, 14.9, 14.0 | 65, 46, 47 | nothing |
| **Side by side** | 2.1 | 6.1, 4.8, 4.9, 3.6 | 10.7, 7.1, 10.6, 9.7 | 40, 39, 61, 51 | one group |
| One sync | 1.1 | 2.4, 4.7, 2.1, 3.4 | 9.8, 11.8, 7.6, 10.9 | 56, 91, 35, 87 | 0.5 s |

The tenth above a whole number is the zeroing of spare segments, and syncs on a timer. Side by side took about 30% off the median at both rates. One sync took off more at 500 a second, and no more at 40,000. The p99 shows nothing.

**Choice.** Side by side: while the engine writes and syncs a group, another thread syncs the `progress` of the group before, and the acknowledgement waits for both. That thread also took over the janitor's sync,
so the file has one syncer, and no failed write can be reported to the wrong one.

**Why not one sync.** By the argument above it is as safe for any one disk. But U2's tests were to stay as they are, and `a_failed_write_of_progress_is_not_missed_though_the_janitor_meets_it_first` asserts that an append is not acknowledged
while `progress` cannot be synced. No design that waits for the log alone can pass that. U2's other test passed with one sync. To have it, call `self.writer.sync()` in both branches of `Disk::sync`, and give that test a lone member.
It would also widen what two damaged disks can lose, and what a restore from one survivor gives up, from one group to half a second.

**Not measured.** A quiet machine, where a sync takes 0.15 to 0.3 ms and waking the thread 0.03 to 0.05. The thread `progress` is on the commit path, and belongs on its cores.

| Also considered | Why not |
|---|---|
| The *new* position in the sync beside the log | A loss of power could leave it without its log, and a torn tail that no peer has would pass for damage for ever |
| Syncing `progress` just after each acknowledgement, and waiting for it at the next | Faster for a lone client, but it fails the same test |
| One sync only under load | It passes the test by avoiding it |
| Sectors that check themselves | A new format of the log, which `pg_waldump` could not read |

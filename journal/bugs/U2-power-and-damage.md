# U2: damage to the last records before a loss of power was taken for a torn tail

**How it showed.** `tests/bugs/log/loss_of_power.sh` with `DAMAGE=1`. One safekeeper was away, a loop mount under all nodes was shut down without
flushing, and a bit flipped in a late record of another. Those two elected a primary, and an acknowledged commit was gone.

**Cause.** `progress` tells damage from a torn tail, and was synced only every half second.

**Fix.** It is synced after the log and before the acknowledgement, whenever the log has grown. [Journal 88](../88-two-syncs-side-by-side.md) has since moved that sync beside the next group's.

Two cheaper ways were considered and not built. With one sync for both, the disk after "synced, acknowledged, then damaged" can be the very disk after
"torn, never acknowledged". A member could abstain whenever it finds a torn tail, but then an ordinary loss of power on all machines would stop the
cluster until every one is back, and damage that leaves zeros would still pass.

**Tests.** safekeeper `lost_memory`: `damage_to_the_last_record_before_a_loss_of_power_is_not_taken_for_a_torn_tail`. The script's other case, with no
damage, is the test of real syncs that U12 asked for. It passed before the fix too.

**Cost.** Each group of commits waits for two syncs in a row on a safekeeper, where it waited for one. In two runs of each, of a debug build on one overloaded machine with one disk,
a lone client's insert took 3.4 and 4.7 ms instead of 1.5 and 1.8, and 16 clients made 1,500 and 2,400 a second instead of 2,700 and 4,600. The figures in `docs/benchmarks.md` are from before. No format changed.

**Checked independently.** The janitor synced `progress` through the engine's descriptor, and the kernel reports a failed write once for each. If the janitor was told, the engine's sync
succeeded, and it acknowledged before the process ended. Each now has its own: `disk_faults`, `a_failed_write_of_progress_is_not_missed_though_the_janitor_meets_it_first`, with that rule of the kernel imitated.
The tests of failed syncs, a full disk and torn tails pass. By reading only: a cut by a new term syncs `progress` first, and a hung sync holds the acknowledgement as the log's does.
Both copies are written before one sync, so a disk that tears two sectors at once makes its member rejoin. That loses nothing.

**Checked independently, again,** by reading only. Nothing was found in the two descriptors. Both are opened before the first write, the engine writes and syncs through its own alone, and a start writes
`progress` and the unsynced end of the log again before it syncs them, so pages that a failed sync left clean do not count.

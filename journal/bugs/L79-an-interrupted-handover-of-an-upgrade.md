# L79: an interrupted `handover` of an upgrade emptied unlogged tables

**Found by** independent testing of upgrades.

**How it showed.** The command was ended after 1.45 s. The old leader acknowledged an unlogged row, and then gave way.

**Cause.** The bar ended with the command, and the offers a second later. An old leader with no pageserver gives way after 2 s of offers, with no look at its rows.

**Fix.** The invited primary holds a bar of its own on such a leader. It offers only on an invitation that came after it had the bar, and keeps that for 4 s after its last offer.

**Cost.** After such an interruption, writers of unlogged relations wait for 5 s.

**Test.** `tests/bugs/upgrades/interrupted_handover_of_an_upgrade_empties_unlogged_tables.sh`.

**A bar that failed.** By reading, the invited primary took any failure to get the bar for a leader without bars, and offered itself. Now only a missing route counts. This has no test.

## Releases with no bars

Those before 7f11d97 have nothing by which another process could hold their writers. In a deployment they need `--discard-unlogged` anyway.
On one machine the command looked at the leader's files, and a row could come after that. The last look and the end of the term must have no commit between them.

| Way | |
|---|---|
| Pause the leader before the last look, as `down` does, until another has taken over | **Built** |
| Always require `--discard-unlogged` | It refuses the promised `restart` of a cluster that has no unlogged table |
| Lock each unlogged table through SQL | A table can be made after the locks, and a sequence cannot be locked |
| Pause only its PostgreSQL, and ask for the handover | An interrupted command would leave a leader that serves nobody, and keeps its lease |
| Look again afterwards | The rows are gone by then |

The first was rejected at first, since it makes the upgrade a failover. **That was a wrong guess:** those releases do not drain, so their handover always ended sessions as a failover does.
The paused leader is not asked to hand over, or it might take a row and then give way once it is let go on. Only a missing route counts as no bar, so a slow leader of a later release is never paused.

**Cost.** Only for such a leader: the successor waits for the lease, and the command reported 3 s. If none can boot, nobody leads for the minute that the command waits.
An interrupted `handover` leaves the old leader paused. An interrupted `restart` goes on when it is run again.

**Test.** `tests/bugs/upgrades/handover_from_an_early_release_drops_late_rows.sh`, which fails on 0d2f2c1. It waited for the command to call the safekeepers, which it now need not do.
So it also takes a paused leader or an ended command for the sign that the look is over, repeats the insert until one is acknowledged, and requires the handover to succeed.

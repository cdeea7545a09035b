# L79: an interrupted `handover` of an upgrade emptied unlogged tables

**Found by** independent testing of upgrades.

**How it showed.** The command was ended after 1.45 s. The old leader acknowledged an unlogged row, and then gave way.

**Cause.** The bar ended with the command, and the offers a second later. An old leader with no pageserver gives way after 2 s of offers, with no look at its rows.

**Fix.** The invited primary holds a bar of its own on such a leader. It offers only on an invitation that came after it had the bar, and keeps that for 4 s after its last offer.

**Cost.** After such an interruption, writers of unlogged relations wait for 5 s.

**Test.** `tests/bugs/upgrades/interrupted_handover_of_an_upgrade_empties_unlogged_tables.sh`.

**A bar that failed.** By reading, the invited primary took any failure to get the bar for a leader without bars, and offered itself. Now only a missing route counts. This has no test.

**Remains.** Releases before 7f11d97 have no bars, and nothing else by which another process could hold their writers and still let them hand over. In a deployment they need `--discard-unlogged` anyway.
On one machine the command looks at the leader's files, and a row can come after that. `down` pauses the leader first, and is safe. `tests/bugs/upgrades/handover_from_an_early_release_drops_late_rows.sh` is expected to fail.

The last look and the end of the term must have no commit between them. Each way to that was weighed, and none was built:

| Way | Why not |
|---|---|
| Pause the leader before the look, as `down` does, and then kill it | It closes the gap, and makes every such upgrade a failover, which `restart` is promised not to be |
| Always require `--discard-unlogged` | It closes the gap, and refuses the promised `restart` of a cluster that has no unlogged table |
| Lock each unlogged table through SQL | A table can be made after the locks, and a sequence cannot be locked |
| Look again afterwards | The rows are gone by then |

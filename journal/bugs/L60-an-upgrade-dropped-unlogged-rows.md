# L60: an upgrade, or the stop of a slow leader, dropped unlogged rows

**Found by** independent testing of upgrades and of the known issues. It is what was left of L12.

**How it showed.** An unlogged table was empty after an upgrade from 7f11d97, and after a `down` while the leader's status port was silent for 7 s. Nobody had given `--discard-unlogged`.

**Cause.** The check took a leader that was silent for 5 s for down. And in an upgrade, the old leader lost the pageservers, which spoke a new protocol,
and gave way to the first upgraded primary that offered itself.

**Fix.** A silent leader on this machine is judged by its files, and a stop pauses it before the last look. A leader that does not report the same page protocol gets offers only during a handover,
which makes the check. `restart` also checks before each pageserver.

**Failed attempt.** Without that last check, `restart` refused only at the leader's turn. The rows were kept, but a query of them failed after 60 s: no pageserver spoke the leader's protocol any more.

**Option not taken.** A waiting primary that holds the old leader's bar, and offers itself when the tables are empty. Older releases have no bar, and it would be a second copy of the check.

**Cost.** In an upgrade by hand that changes the page protocol, the old leader cannot fetch pages until the operator runs `handover`. One of 2422e60 reports no protocol, so it gets no offers before that either.

**Not covered.** Rows that arrive after the check before the last pageserver stop the handover, but may be unreadable until the old pageservers are back.

**Test.** In `tests/bugs`: `admitted/stop_of_a_slow_leader_empties_unlogged_tables.sh`, `operator/deployed_upgrade_is_a_failover.sh` and `leads/upgrade_drops_unlogged_rows_that_came_late.sh`,
which first showed it. The last two need an earlier release.

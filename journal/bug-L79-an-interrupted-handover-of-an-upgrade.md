# L79: an interrupted `handover` of an upgrade emptied unlogged tables

**Found by** independent testing of upgrades.

**How it showed.** The command was ended after 1.45 s. The old leader acknowledged an unlogged row, and then gave way.

**Cause.** The bar ended with the command, and the offers a second later. An old leader with no pageserver gives way after 2 s of offers, with no look at its rows.

**Fix.** The invited primary holds a bar of its own on such a leader. It offers only on an invitation that came after it had the bar, and keeps that for 4 s after its last offer.

**Cost.** After such an interruption, writers of unlogged relations wait for 5 s.

**Remains.** Leaders that are too old to have bars.

**Test.** `tests/bugs/upgrades/interrupted_handover_of_an_upgrade_empties_unlogged_tables.sh`.

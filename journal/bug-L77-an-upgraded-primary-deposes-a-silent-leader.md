# L77: an upgraded primary deposes a silent leader

**Found by** independent testing of the fix of L60, which missed it.

**How it showed.** An upgraded primary that cannot reach the old leader's status deposes it, and unlogged rows end unasked.

**Cause, by reading.** It takes a silent leader for one of its own release, and offers itself.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/upgraded_primary_deposes_a_silent_leader.sh`, expected to fail.

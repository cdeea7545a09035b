# L77: an upgraded primary deposes a silent leader

**Found by** independent testing of the fix of L60, which missed it.

**How it showed.** An upgraded primary that cannot reach the old leader's status deposes it, and unlogged rows end unasked.

**Cause, by reading.** It takes a silent leader for one of its own release, and offers itself.

**Fix.** The leader judges, and not the one who offers. An offer is a new kind of message, which names its page protocol and which older leaders cannot read.
The old kind is sent only during a handover. Waiting primaries no longer poll the leader's status.

**Not taken.** No offers while the leader is silent. A leader that is cut off from all but the safekeepers would then stay.

**Test.** `tests/bugs/again/upgraded_primary_deposes_a_silent_leader.sh`.

# W825: a slot's two phases were forgotten in a failover

**Found by** independent testing of the connectors.

**How it showed.** After a failover the subscriber had two phases, and the slot had none. A transaction that the subscriber had prepared came again as a plain one, and waited for itself for ever.

**Cause.** `START_REPLICATION` saves `two_phase` in the slot. Its answer counted as part of the stream, which shows only committed log and so passes no gate.

**Fix.** A stream's start waits at the gate. The other commands that change a slot always did, since no stream is under way during them.

**Test.** `stream/two_phases_are_forgotten_in_a_failover`, on 15 and 18.

**Cost.** One round to the safekeepers at each start.

# C26: `handover` ended a working leader when nobody could boot

**How it showed.** With the pageservers cut off from the log, or dead for a moment, the leader gave way and no primary could boot.

**Cause.** "Under 16 MB behind", by an answer up to 2 s old, was taken for "will catch up".

**Fix.** The leader gives way only once a replica of every shard has answered, after the request, that it has applied all that was committed by then.

**Test.** `failover/succession`: `a_leader_does_not_hand_over_while_no_pageserver_follows_the_log`.

**Cost.** One round trip to the pageservers before a handover, while the leader still serves. Pageservers that die just after they answered still leave no primary.

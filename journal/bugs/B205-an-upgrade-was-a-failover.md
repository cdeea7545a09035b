# B205: an upgrade by `restart` ended idle sessions

**Found by** independent testing of upgrades.

**How it showed.** In an upgrade from 2422e60, idle sessions with a backend of their own got 08007.

**Cause.** Every pageserver was replaced before the handover. The old leader could not ask them how far they were, so it never drained, and gave way as in a failure.

**Fix.** If the leader speaks another page protocol, one replica of each shard is restarted only after the primaries. The manual has the same order, so unlogged rows that come late ([L76](L76-an-upgrade-refuses-too-late.md)) stay readable.

**Remains.** A shard with one replica: `tests/bugs/upgrades/upgrade_with_one_replica_ends_idle_sessions.sh`. The old leader drains only with the old pageserver, and its successor boots only with the new one.
So the leader would have to end with no successor ready. That was tried: `restart` kept the old pageserver, sent the leader SIGTERM while unlogged writers were held, and then replaced the pageserver.
The script passed, and so did running it again after a kill. It is not in: no primary leads if the command is interrupted there, and nobody has tried to break it.

**Test.** `tests/bugs/upgrades/upgrade_by_restart_ends_idle_sessions.sh`.

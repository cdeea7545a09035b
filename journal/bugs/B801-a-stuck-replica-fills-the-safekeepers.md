# B801: a stuck replica filled the safekeepers

**Found by** independent testing of the log and the pageservers.

**How it showed.** Another program kept the disk of a shard's second replica full. The bucket had everything, but safekeepers of 400 MB trimmed nothing, and every write got 53100 until that replica was stopped.

**Cause.** The uploader kept up to 4 GiB of archived log for any replica that answered, and 1 GiB for a slot, whatever room the safekeepers had.

**Fix.** While it keeps a segment or more, it asks the safekeepers for their room. If one would slow the writers, it keeps nothing that the bucket has.

**Dropped.** Not counting a replica that stands still leaves one that creeps. Sending both positions to the safekeepers needs another protocol.

**Cost.** Beside a safekeeper that is nearly full, a replica or a slot that is behind goes on from the bucket.

**Test.** `tests/regress/pageserver/stuck_replica_fills_the_safekeepers.sh`.

# C70: a restore that stalled takes the lake back to its own epoch

**Found by** independent testing of the restore's fixes. 2422e60 has it too.

**How it shows.** `restore --config` stalls as it writes the lake's head. The operator runs it again, and the cluster goes on. The first command then writes the head with its older epoch and without the later cuts, and fails. No cut is published any more, `checkpoint` hangs, and a query node that restarts has no position. Restarting every node does not help.

**Cause.** `lake::rewind` tries again after a failed condition, and does not refuse a head of a later epoch.

**Fix.** It refuses such a head, before each write. [L89](L89-a-stalled-restore-ends-the-next-epoch.md)'s check does not reach this loop.

**Left, by reading.** The same command can strike out the receipts of backups that the new epoch has made meanwhile.

**Test.** `tests/bugs/epochs/stalled_restore_takes_the_lake_back.sh`, which fails at cba823a5.

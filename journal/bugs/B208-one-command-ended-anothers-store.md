# B208: one command ended the store under another

**Found by** independent testing of upgrades and backups, at d792f16.

**How it showed.** Of two backups of a stopped cluster, the second failed with "Connection refused".

**Cause.** The command that had started the local store ended it, unless other nodes ran.

**Fix.** Each such command holds a shared lock on `store.lock`, which names the process. The last ends it, also if the first was interrupted.

**Test.** `tests/bugs/upgrades/backup_of_a_stopped_cluster_stops_anothers_store.sh`.

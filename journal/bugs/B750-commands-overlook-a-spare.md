# B750: commands overlooked a spare that served

**Found by** independent testing of the operator's tools, and with recorded runs.

**How it showed.** Once a spare was its shard's last replica, `backup` and `checkpoint` gave up after 15 s with "no other node can do its part", and `reshard` at once.

**Cause.** They looked at the file's members.

**Fix.** They ask [`Nodes`](../800-one-numbered-layout.md). So do `branch create`, the election's wait for a pageserver that has read the bucket, and a pageserver that looks for a layer in other shards.

**Cost.** None.

**Tests.** `tests/regress/commands/commands_overlook_a_spare.sh` and `backup_overlooks_a_serving_spare.sh`.

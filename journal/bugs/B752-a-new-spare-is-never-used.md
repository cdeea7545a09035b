# B752: a new spare was called ready, and never used

**Found by** independent testing of a deployment over time.

**How it showed.** After the runbook's tidying, `status` called the new spare ready. At the next loss it was not used until the primaries had been restarted.

**Cause.** Nodes read the spares once. For a spare pageserver that was worse: it took a shard, and no client asked it.

**Fix.** [The latest layout](../800-one-numbered-layout.md) reaches every node. The primaries choose among its spares. Page clients, holders of positions, elections and the publisher begin again with its pageservers.

**Cost.** A change of the nodes restarts the publisher, and page clients connect anew.

**Tests.** `tests/regress/log/new_spare_is_called_ready_but_never_used.sh` and `tests/regress/pageserver/new_spare_pageserver_is_never_asked.sh`.

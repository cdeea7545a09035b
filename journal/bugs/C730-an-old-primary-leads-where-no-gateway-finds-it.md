# C730: an old primary led where no gateway found it

**Found by** independent testing with recorded runs of a deployment.

**How it showed.** A lost machine's gateway and primary were moved. It booted again, and at a later failover its primary was elected. No write succeeded until somebody stopped that machine, which `status` did not name.

**Cause.** Whoever had the secret could be elected. A leader gives way if no gateway calls it, but the old gateway beside it did.

**Fix.** The safekeepers give no vote to a primary that [the latest layout](../800-one-numbered-layout.md) has no place for, and drop it if it leads. It and its gateway end, and `status` names both.

**Cost.** See the decision.

**Test.** `tests/regress/primary/old_machine_returns_and_leads.sh`. Between failovers it waited for "all is well", which is rightly not so while the old machine runs. It now waits for the layout's nodes, and wants the old ones named.
`removed_primary_leads.sh` leaves the old primary no rival, so it needs no luck to fail.

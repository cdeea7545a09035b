# U1: a rollback of a safekeeper with no witness

Open. It is narrowed, and what is left is said below.

**What was done.** An election now also hears the bucket (L2) and the query nodes, and waits for a pageserver (C3).
Test: `bucket/old_disks`, `a_query_node_is_a_witness_when_all_else_has_gone_back`. Cost: each waiting primary asks each query node for its status every 400 ms.

**What is left.** Commits are lost if they are in none of: the electing majority's disks, the marks of a safekeeper or primary that answers, a pageserver
or query node that answers, and the bucket. That is the last seconds before an old disk came back beside a lagging member, with all who saw them down or rolled back.

**Why nothing can detect it.** Every node that answers, and the bucket, is then in a state that it would also be in had the cluster crashed before those commits,
with the same nodes down. In that run "one intact member's return is enough" requires an election. So a rule that refuses here must wait for *every*
safekeeper after a crash, and even that fails for a snapshot of them all. Only putting each commit in the bucket before it is acknowledged would close it.

**Not done.** Gateways are not asked. One that outlives the primary has heard its commit position, but keeps it only for that term and does not report it.
It would be the only witness if it alone survived among all who saw the commits. There is no script for what is left.

**Checked independently.** The bucket's word could be stale; see L2. It still can be, if the store does not answer for 4 s just then.

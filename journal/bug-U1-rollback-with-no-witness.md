# U1: a rollback of a safekeeper with no witness

Open. It is narrowed, and what is left is said below. `tests/bugs/admitted/rollback_with_no_witness.sh` shows it.

**What was done.** An election now also hears the bucket (L2), the query nodes and the gateways, and waits for a pageserver (C3).
Tests: `bucket/old_disks`, `a_query_node_is_a_witness_when_all_else_has_gone_back` and `a_gateway_is_a_witness_when_all_else_has_gone_back`.
Cost: each waiting primary asks each query node and gateway for its status every 400 ms. A gateway's status has one more field.

**What is left.** Commits are lost if they are in none of: the electing majority's disks, the marks of a safekeeper or primary that answers, a pageserver,
query node or gateway that answers, and the bucket. That is the last seconds before an old disk came back beside a lagging member, with all who saw them down or rolled back.

**Why nothing can detect it.** Every node that answers, and the bucket, is then in a state that it would also be in had the cluster crashed before those commits,
with the same nodes down. In that run "one intact member's return is enough" requires an election. So a rule that refuses here must wait for *every*
safekeeper after a crash, and even that fails for a snapshot of them all. Only putting each commit in the bucket before it is acknowledged would close it.

**Narrower gaps, which could be closed and are not.**

- A gateway knows the commit position from the leader's status, some 50 ms late. The position of its gate was tried first and is of no use: it counts rounds
  of heartbeats and half records too, so it runs ahead of the log, and would refuse every election. Being exact needs a second number in the gate's stream.
- A look at the bucket counts for three seconds, and a witness other than a pageserver is not waited for if it is slow.
- `down`, which also wins a term, takes a running pageserver's look at the bucket however old it is.

**Checked independently.** Gateways were not asked, and the bucket's word could be stale (L2). Both are mended. The script loses an acknowledged commit when every node crashes.
With `WITNESS=gateway-1` it did so too, and now the cluster waits for the third safekeeper.

**Checked independently, for false witness.** Nothing was found. Five times under load, two safekeepers were frozen, all three and the leader were killed, and the two elected
without the one that had been sent more: the gateway had not counted it. `restore` refused then, and three times each under load and after a crash of all but the gateway.
A gateway of epoch 0, kept alive and 1.2 MB ahead of the restored log, neither stopped an election in epoch 1 nor moved `restore`. A term was won 1.1 to 1.2 s after the leader's death, three times each
with the gateway well, frozen and dead. A primary that starts while none leads waits 0.4 s longer beside a frozen gateway, as for any witness.

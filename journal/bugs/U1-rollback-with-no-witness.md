# U1: a rollback of a safekeeper with no witness

Mended by [the rule for a disk that may have gone back](../87-a-disk-that-may-have-gone-back.md), and `tests/bugs/admitted/rollback_with_no_witness.sh` passes.
What follows is the earlier attempt, with witnesses, which are now only a last check. Its proof that nothing can detect the case was wrong in one step: the machine's memory
tells a crash of the process from a rollback, so only a reboot must wait for every safekeeper.

**What was done.** An election now also hears the bucket (L2), the query nodes and the gateways, and waits for a pageserver (C3).
Tests: `bucket/old_disks`, `a_query_node_is_a_witness_when_all_else_has_gone_back` and `a_gateway_is_a_witness_when_all_else_has_gone_back`.
Cost: each waiting primary asks each query node and gateway for its status every 400 ms. A gateway's status has one more field.

**What is left.** Old disks are noticed only in an election in which most voters have restarted. Commits are lost if, from the moment at which those voters are ready, they are in none of:

- the voters' disks, and the marks of a safekeeper or primary that answers;
- what a pageserver, query node or gateway knows that answers within 4 s;
- the bucket, as a listing finds it that begins after that moment.

That is the last seconds before an old disk came back beside a lagging member, with all who saw them down, cut off or rolled back. A node that is silent for longer cannot be
told from a dead one, nor an upload that has yet to arrive from none. A gateway knows each commit of a shared backend before its client does. For a session with a backend of its own the
reply waits in the primary, which tells the gateway in the same instant, and may die between the two.

**Why nothing can detect it.** Every node that answers, and the bucket, is then in a state that it would also be in had the cluster crashed before those commits,
with the same nodes down. In that run "one intact member's return is enough" requires an election. So a rule that refuses here must wait for *every*
safekeeper after a crash, and even that fails for a snapshot of them all. Only putting each commit in the bucket before it is acknowledged would close it.

**Three narrower gaps have been closed.** Each test is in `bucket/old_disks`, and fails on 8ccbaf1.

| Gap | Mend | Test |
|---|---|---|
| A gateway knew the commit position some 50 ms late | The gate's stream has it before each position that lets a reply go. The gate's own position was tried first: it counts rounds and half records too, and would refuse every election | `a_gateway_knows_of_a_commit_before_its_client_does` |
| A look at the bucket counted for 3 s, and a slow witness was not waited for | Only a look and answers from after the voters were ready count. Every witness is waited for until it answers, its connection fails, or 4 s have passed | `no_look_at_the_bucket_counts_that_began_before_the_election_needed_it`, `a_slow_witness_is_waited_for_after_most_safekeepers_have_restarted` |
| `down` won a term on a look of any age | After most safekeepers have restarted it reads the bucket itself | `a_clean_stop_wins_no_term_on_an_old_look_at_the_bucket` |

The cost falls on elections after most safekeepers have restarted: one more round of requests to the store, and up to 4 s beside a node that is frozen or whose machine is silent. An ordinary
failover waits for neither. The gate's stream has a version 2, of 16 bytes a position. A gateway asks for it, and either side works with the other's earlier version.

**Checked independently.** Gateways were not asked, and the bucket's word could be stale (L2). Both are mended. The script loses an acknowledged commit when every node crashes.
With `WITNESS=gateway-1` it did so too, and now the cluster waits for the third safekeeper.

**Checked independently, for false witness.** Nothing was found. Five times under load, two safekeepers were frozen, all three and the leader were killed, and the two elected
without the one that had been sent more: the gateway had not counted it. `restore` refused then, and three times each under load and after a crash of all but the gateway.
A gateway of epoch 0, kept alive and 1.2 MB ahead of the restored log, neither stopped an election in epoch 1 nor moved `restore`. A term was won 1.1 to 1.2 s after the leader's death, three times each
with the gateway well, frozen and dead. A primary that starts while none leads waits 0.4 s longer beside a frozen gateway, as for any witness.

**Checked independently, for elections that do not end.** Nothing was found in the three mends. With two shards under load, writes went on 1 to 2 s after the leader was killed with the store stopped, and 5 to 6 s after
two safekeepers and both primaries were started again beside a frozen pageserver and query node. They changed no earlier test.

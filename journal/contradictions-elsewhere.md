# Where else the documents contradicted each other

The numbers are those at the end of [PROMISES.md](../tests/promises/PROMISES.md) as it was at 2422e60. The others are [of the columnar view](contradictions-of-the-columnar-view.md).
This is from reading the documents, but for the times under 13.

**1. `reshard N` and `up --postgres 18`.** Withdrawn by the customer: the interface now says that both are features, and are not to be built now. The README and limits.md say that the number of
shards is fixed, and the primary is PostgreSQL 15 alone.

**2. Commits beside very many subtransactions.** Settled by 9f048a2: limits.md and benchmarks.md were wrong. The 32 s were the load's own backlog, and a bystander's slowest commit took 0.13 s.
The rate can still fall to a third, as on stock PostgreSQL.

**4. Where a reply waits.** Settled by 9f048a2. The README now says that nothing *reaches a client* until its log is on a majority. A pooled session's reply does leave the primary, and waits in the gateway.

**5. A lost object is written again.** Settled by [L4](bugs/L4-a-lost-layer-is-put-back.md): a layer of any kind is put back by a replica that has it, and an image is made again from the layers beneath it.
What no replica has or can make is an error that names it, as promises.md and limits.md both say. Change layers are not made again from the archived log.

**6. A pooled session gets its own backend's answers.** Not settled. promises.md still says so, and limits.md lists the answers that differ. There are fewer now, and they are [W34](bugs/W34-a-pooled-session-still-differs.md), which is open.

**11. Any one directory may be lost.** A misstatement, corrected. The interface promises it of nodes, and the top of promises.md always assumed that the object store keeps what it has synced. The local store
stands in for the bucket, and its directory is the only copy. That assumption now names it. To survive its loss would take a replicated store, which was not built. What a store on an empty directory did to the
other nodes was a bug, L13, and is mended.

**13. The time to resume writes.** The three figures are for a primary that dies, and do not contradict each other: the README's second and a half is the usual time, the runbook's 2 s what to expect, and 3 s the promise.
`bench-commit failover` on a quiet machine, six failovers of each build in turn, took 1.33 to 1.49 s on a6a0212 and 1.35 to 1.54 s on a326dd2. No test enforces the 3 s, since a machine's load decides.
The longer times in faults.md are for a leader that lives on behind a bad network, for which no document promises a time: once 40.5 s, for as long as a partial partition lasted.

**14. Never lost while a majority survives.** Listed as an open bug. An election now hears more witnesses, but promises.md still assumes that no rollback of a disk is without one, and the brief does not.
That is [U1](bugs/U1-rollback-with-no-witness.md), which is open, and whose journal says why the rest cannot be detected.

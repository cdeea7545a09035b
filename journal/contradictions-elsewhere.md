# Where else the documents contradicted each other

The numbers are those at the end of [PROMISES.md](../tests/promises/PROMISES.md). The others are [of the columnar view](contradictions-of-the-columnar-view.md).
This is from reading the documents. Nothing was run for it.

**1. `reshard N` and `up --postgres 18`.** Not settled. Neither was built. The README and limits.md say that the number of shards is fixed, and the primary is PostgreSQL 15 alone.

**2. Commits beside very many subtransactions.** Settled by 9f048a2: limits.md and benchmarks.md were wrong. The 32 s were the load's own backlog, and a bystander's slowest commit took 0.13 s.
The rate can still fall to a third, as on stock PostgreSQL.

**4. Where a reply waits.** Settled by 9f048a2. The README now says that nothing *reaches a client* until its log is on a majority. A pooled session's reply does leave the primary, and waits in the gateway.

**5. A lost object is written again.** Settled by [L4](bug-L4-a-lost-layer-is-put-back.md): a layer of any kind is put back by a replica that has it, and an image is made again from the layers beneath it.
What no replica has or can make is an error that names it, as promises.md and limits.md both say. Change layers are not made again from the archived log.

**6. A pooled session gets its own backend's answers.** Not settled. promises.md still says so, and limits.md lists the answers that differ. There are fewer now, and they are [W34](bug-W34-a-pooled-session-still-differs.md), which is open.

**11. Any one directory may be lost.** Not settled. That row of promises.md still makes no exception, though the top of the page assumes that the object store keeps what it has synced.
The local store's directory is the only copy, as deploying.md says, and no test takes it away.

**13. The time to resume writes.** Not settled. The README still has a second and a half, the runbook under 2 s, and promises.md 3 s, which no test enforces. faults.md has 1.6 s at the median and 2.1 s at most for a killed
leader, and longer for other faults of the leader, once 40.5 s in a partial partition. It traces the 11.4 s to dead connections that were given up after 10 s, and are now after 3 s.

**14. Never lost while a majority survives.** Not settled. An election now hears more witnesses, but promises.md still assumes that no rollback of a disk is without one, and the brief does not.
That is [U1](bug-U1-rollback-with-no-witness.md), which is open, and whose journal says why the rest cannot be detected.

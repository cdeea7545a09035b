# C24: a node ended when it could not write its log

**How it showed.** With a full disk of logs, one failover ended nearly every node. A limit on the size of files ended the query
node.

**Cause.** The logger reported a failed write with `eprintln!`, which panics. SIGXFSZ ends a process, and only the fault harness
ignored it.

**Fix.** The logger drops such a line, and `main` blocks the signal before there are threads. The harness no longer ignores it for
the nodes, which makes it stricter. A safekeeper that cannot write the WAL still stops, as promised.

A pageserver still ended when a layer met the limit. It now opens its directory again, as after a kill, until the write succeeds.

**Test.** `operating/strain`: `no_node_ends_because_it_cannot_write_its_log`, and
`a_pageserver_waits_out_a_limit_on_the_size_of_files`.

**Cost.** Lines that cannot be written are lost. Under the limit, a pageserver reads the same log again and again.

**Checked independently.** With a limit of one byte on one node at a time, beside inserts and a checkpoint, the gateway, the query node, the store,
a pageserver and both primaries' supervisors lived. A safekeeper stopped, as it does when it cannot write the WAL. `verify` agreed afterwards.

With every log a link to `/dev/full`, the cluster came up, five roles were killed and started, a failover followed, and `verify` agreed. A query
node whose log was a closed pipe went on answering.

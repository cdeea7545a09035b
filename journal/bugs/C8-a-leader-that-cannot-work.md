# C8: a leader that could not work kept its lease

**How it showed.** No commit for over a minute beside a healthy waiting primary, when the leader reached only a replica that was cut off from the log, when the gateway
reached its status port but not PostgreSQL's, when its disk hung, or when its postmaster had been sent SIGTERM.

**Cause.** Giving way was judged by who answers, and the lease needs neither pages nor a disk.

**Fix.** `primary/src/fitness.rs` writes a nameless file each second, and watches whether some replica of each shard has the committed log or moves towards it. Ten seconds
without either count as cut off, and show in the leader's status. A gateway stops calling a leader whose PostgreSQL has said nothing to its control connection's logins for ten seconds,
and for a minute afterwards, so that two such primaries do not take turns. A postmaster that says "stopping" ends the incarnation.

**Not covered.** A disk that takes writes into the kernel's cache and hangs only on reads, and a firewall that drops new connections but keeps the control connection.

**Tests.** `failover/succession`: the four `a_leader_..._gives_way` tests.

**Cost.** A wrong judgement costs a failover. No format or protocol changed.

**Checked independently.** A primary counted as fit until ten seconds had shown otherwise. So with all pageservers cut off from the log, one that had just started deposed a
working leader, and could not boot. Now a waiting primary offers itself only if its disk has taken a write, and its pageservers have followed the log, in the last five seconds.
The case is the end of `a_leader_does_not_hand_over_while_no_pageserver_follows_the_log`.

**Checked independently, again.** A write that had taken any time, or had failed, counted as proof. So a leader gave way to a primary whose disk was full, or took six seconds for each write,
and two with very slow disks could have taken turns. Now a write must succeed, and counts from when it began: `a_leader_does_not_give_way_to_a_primary_whose_disk_is_slow` and `..._is_full`.
Such a primary is still elected when the leader dies, since the proof only governs offers.
On an idle cluster, on a machine with a load of 130, with a replica frozen, then dead beside a frozen query node, and then with no store either, a handover took
0.4 to 0.8 s, and the first commit after a leader was killed 1.4 to 1.5 s.

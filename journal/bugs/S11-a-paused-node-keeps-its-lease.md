# S11: a paused query node honoured a revoked grant

**How it showed.** The node's machine was paused with its monotonic clocks, and `REVOKE` returned once [its lease](S10-revoked-grant.md) had run out.
The node went on in an outage, and read the table at `available`.

**Cause.** It counted the lease by the boot clock alone, which had not seen the pause.

**Fix.** The lease ends by the boot clock or by the wall clock, whichever is first (`query/src/lease.rs`). Checked independently, by reading and by its script.

**Test.** `promises/paused_node_honours_a_revoked_grant` in tests/bugs.

**Cost.** A wall clock that jumps ahead in an outage ends `available` for ordinary roles that much sooner. Outside one the lease is renewed within half a second.

**Still open.** If the wall clock is not put right, the node sees just what it would in an outage that began that instant, and there `available` must answer.
So only a withdrawal that waits for a silent node for good would mend it, and then no role could be shut out while one node is dead.
`promises/node_whose_clocks_all_stood_honours_a_revoked_grant` shows it.

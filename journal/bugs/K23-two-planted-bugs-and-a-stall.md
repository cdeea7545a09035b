# K23: two planted bugs were not caught by name, and a query node stalled under one

**Found by** a run of the planted bugs, and an independent audit of the tests.

## `one-step`, and the stall

**How it showed.** In plan 12's ninth episode the query node stopped answering for good. The checker said `FailedInspection`, and not `TroubleSpread`.

**Cause of the stall: the planted bug alone.** That episode stores a numeric that breaks its column's scale, so its table is behind until it is dropped. The bug makes `latest` wait for
every table. And chaos drops the table only after a bystander has been served. The errors agree: "0 bytes of log behind the committed position".

With no planted bug, plan 12 passes. So do 17 episodes of `HostileValue` on its cluster, six with that value and one with each other. The longest silence of `latest` in those was 0.53 s, at a load over 100 on 32 cores.

**Cause of the miss.** The checker judges only recorded episodes. Recording those that do not recover was not enough, since this one fails before its recovery begins.

**Fix.** An episode is recorded however it ends. The bug now gives 49 `TroubleSpread`.

## `no-majority-and-resend`

**Cause of the miss.** `ForkedHistory` needs a read whose transactions all survive, in another order. That was left to random writers and a sleep of 400 ms in the patch.

**Fix.** The fault `OvertakenCommit` [scripts the order](../../crates/test/chaos/src/clients/overtaking.rs): the transactions wait for each other inside PostgreSQL. The sleep is gone, and the checker is unchanged.
Only plan 13 has the fault, so no seed draws anything new. The witness must still be answered within the lease, which is 5 s there. It took 19 ms.

**Test.** `scripts/planted-bugs one-step no-majority-and-resend` catches both. The second gave `ForkedHistory` in 5 runs of 5. With no planted bug, plan 13 passed 3 of 3, and CI replays it.

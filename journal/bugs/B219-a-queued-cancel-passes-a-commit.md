# B219: a queued cancel is lost, or hits the second write

**Found by** independent testing of the fixes of cancels. d792f16 has it too.

**How it shows.** These requests are queued, and cancelled. Each was seen in 2 runs of 2, before W154's fix.

| Requests | What happens |
|---|---|
| `INSERT; COMMIT`, then `INSERT` | The first commits, and the second is cancelled |
| `INSERT; BEGIN`, then `COMMIT` | It commits |
| `BEGIN`, `COMMIT AND CHAIN`, `INSERT`, `COMMIT` | It commits |

**Cause, by reading.** `cancels_before_utility` clears `is_at_work` for any statement that controls a transaction, and `is_in_block` ignores the chain.

**Fix.** A write that came earlier in a request takes the cancel before any statement that controls the transaction, but `BEGIN`. There it fails once the block is open: failing sooner would let the
requests behind it run outside their transaction, which was W113. A chained block counts as a block.
At first a read took it too, and the suite showed that a driver's `SELECT 1; BEGIN` must pass it on.

**Test.** `tests/bugs/gateway/queued_cancel_passes_a_commit.sh`, which fails on 1669b5b.

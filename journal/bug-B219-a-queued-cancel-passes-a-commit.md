# B219: a queued cancel is lost, or hits the second write

**Found by** independent testing of the fixes of cancels. d792f16 has it too.

**How it shows.** These requests are queued, and cancelled. Each was seen in 2 runs of 2, before W154's fix.

| Requests | What happens |
|---|---|
| `INSERT; COMMIT`, then `INSERT` | The first commits, and the second is cancelled |
| `INSERT; BEGIN`, then `COMMIT` | It commits |
| `BEGIN`, `COMMIT AND CHAIN`, `INSERT`, `COMMIT` | It commits |

**Cause, by reading.** `cancels_before_utility` clears `is_at_work` for any statement that controls a transaction, and `is_in_block` ignores the chain.

**Open.** No fix was tried, and it has no script.

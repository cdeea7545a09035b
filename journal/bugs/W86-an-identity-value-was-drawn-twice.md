# W86: an identity value that a client had seen was drawn again

Found by independent testing of the core, by reading the gate.

**How it showed.** One transaction drew 34, which made the sequence's record, and was shown nothing. Another was shown 35, for a row in an unlogged partition. After a failover, 35 came again.

**Cause.** An identity column calls no function, so the gate did not know of it. It relied on the row's own record coming after the sequence's, and that row had none.

**Fix.** The shim already walks the sequences that a transaction has used, to mark the unlogged ones. It now tells the gate, which treats them as it does `nextval`.

**A wrong first test.** It sent `BEGIN` and the insert in one message, and passed without the fix: a reply with two tags counts as showing values, and so wrote the log.

# B44: a reply that was held after a notice was lost without 08007

**How it showed.** In the check of [B40](B40-no-farewell-at-the-gate.md). A transaction had raised a notice, or its driver had sent Flush. Its commit was held in the backend when the term ended, and the connection closed without a word.
That met direct clients, and through the gateway sessions with a connection limit or a timeout for idleness. Nothing was acknowledged.

**Cause.** The gate took a client to be between messages only after a ReadyForQuery.

**Fix.** It is so after any whole messages (`shim/c/gate.c`). What a reply must wait for is reckoned as before.

**Test.** `gateway`: `holding::a_reply_that_waits_in_its_backend_after_a_flush_is_said_to_be_in_doubt`, seen to fail without the fix. Checked independently, by reading only: nothing was found.

**Cost.** None. The connection still just closes in the middle of a long message, and where the backend itself encrypts a reply that is not in frames, as for a direct client with TLS. That too means that the outcome is unknown.

**Checked independently** again, by running. It did not hold after a reply of over 8 kB and a Flush: one write that ended within a message counted until the next ReadyForQuery.
The gate now follows the messages from write to write. The test is `a_reply_that_waits_in_its_backend_after_a_long_one_is_said_to_be_in_doubt`, seen to fail without that. A write that does not end a reply is walked once.

That was **checked independently**, apart from a cluster: random messages of up to 70 kB were cut into 224,905 writes, and the count was right after each. TLS was only read.

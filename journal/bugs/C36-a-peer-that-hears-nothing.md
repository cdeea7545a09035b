# C36: a peer that heard nothing kept its locks

**How it showed.** The test of [C32](C32-a-peer-that-vanishes-before-a-reply.md) failed once in CI: the lock was not free after two minutes.

**Cause.** [B36](B36-a-slow-reader-that-lost-packets.md)'s fix counted a retransmission as unanswered only if nothing had come from the peer since. A peer that hears nothing, and whose last request
was not acknowledged, sends that again on the same schedule. If each of its tries comes just after ours, all of ours look answered. The test's peer can be in that state by chance. No packets of the failed run were kept.

**Fix.** A try also counts if it was made after the window was seen open, and TCP has still had nothing new acknowledged (`shim/c/silence.c`).

**Test.** `promises/peer_that_hears_nothing_keeps_locks` brings that state about. It failed three times of three before, and passes three of three. C32's test is unchanged.

**Checked independently.** The count of tries went stale while the backend did not look, so a live reader that lost packets twice could be ended. It now begins again whenever something new
was acknowledged: `promises/reader_that_lost_packets_twice_is_ended`. That mend has not been checked by another.

**Cost.** None. Such a peer is given up only once TCP's pauses are longer than the limit, so later than a silent one.

**Checked independently** once more, with that mend: read only, and nothing was found.

**Checked independently** by running, with a limit of 7 s. The deaf peer sent keepalives or a request each second, had TLS, was owed 50 MB or a late reply, or was in a block or a `COPY`. Its lock was free after 24 s each time, and after 7 s if it was idle.
A deaf client of the gateway lost its lock after 76 s if it was idle, and otherwise still had it after 130 s, as [the limits](../../docs/limits.md) say.

# B36: a slow reader that had lost packets was ended

**How it showed.** In checking [C32](C32-a-peer-that-vanishes-before-a-reply.md), which caused it. A client that was not reading lost packets for two seconds, and then had no room for them.
It answered each time that they were sent again, and its backend ended all the same. The script lowers the limit to 7 s.

**Cause.** TCP counts retransmissions until something new is acknowledged, and doubles its pause up to 2 minutes even while the peer answers. So a live peer looked silent between two tries.

**Fix.** Retransmissions count only while the peer's window is open, and the last of them has had no answer for a second (`shim/c/silence.c`). Data from the peer also counts as a sign of life, as it does for keepalives.
Looking at the window alone failed: once the client read again, TCP sat out its pause, and the backend ended then.

**Test.** `promises/slow_reader_that_lost_a_packet_is_ended` fails without the fix. Not checked independently.

**Cost.** A peer that closes its window on bytes under way, and then vanishes, is left to TCP. How long that takes was not measured.

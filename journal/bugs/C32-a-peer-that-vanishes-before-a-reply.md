# C32: a peer that vanished before a reply kept its locks

**How it showed.** In checking [C31](C31-a-one-sided-reset-kept-locks.md). The machine of a gateway, or of a direct client, vanished in mid-transaction, just before a reply. Its rows were still locked after 100 s.

**Cause.** TCP sends no keepalives while bytes are unacknowledged. It sends those again, for about 15 minutes. Under load a reply is on its way at most moments.

**Fix.** A backend that waits for its peer with such bytes looks at the socket every 5 s (`shim/c/waits.c`). If TCP is trying again, and has heard nothing for as long as
the session's `tcp_keepalives_*` allow, a minute by default, it shuts the socket. `tcp_user_timeout` was not tried: on Linux it also ends a peer that is alive and does not read, such as `pg_dump | less`.

**Test.** `gateway`: `silence::a_peer_that_vanishes_before_a_reply_loses_its_locks_and_a_slow_reader_does_not`, and `promises/peer_that_vanishes_before_a_reply_keeps_locks`. Both fail without the fix. With it the script's rows were free after 65 s.

**Cost.** Each wait for a request sets a timer, which was not measured. A backend that becomes idle wakes once more.

**Limits.** A peer that had stopped reading before it vanished is given up after two probes of its window, which can be 2 minutes apart.
The gateway itself treats a client that vanishes as stock PostgreSQL does, so there the 15 minutes remained. Both limits, and the minute, were ended by [285](../285-a-vanished-peer-loses-its-locks.md).

**Checked independently.** It could end a live reader, which is [B36](B36-a-slow-reader-that-lost-packets.md). With that mended, these kept their sessions: readers that stalled for 3 minutes, direct and pooled,
and a `COPY`, a statement and an idle transaction of over a minute, each followed by 6 to 8 s of lost packets. The idle timeouts and `pg_terminate_backend` were on time. The primary has no Unix socket.
A gateway that is paused for 80 s ends its sessions with an error when it wakes, as it did before this fix.

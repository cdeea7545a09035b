# C31: a reset that only the gateway heard left a backend with its locks

**How it showed.** A firewall reset a connection in mid-transaction, on the gateway's side alone. The session ended, and all writers of its row hung.

**Cause.** The backend waited for its next request, and so sent nothing that could have met the reset. TCP's first probe was the system's, after two hours.

**Fix.** The primary's defaults probe after 10 s of quiet, then every 5 s, ten times. That also covers direct clients, and a gateway whose machine has lost power.

**Test.** `gateway`: `silence::a_backend_probes_its_peer_soon_and_gives_it_up_within_a_minute` reads the values from the socket. The reset itself needs a firewall, and is in
`promises/one_sided_reset_keeps_locks.sh`: with these values the row was free after 8 s.

**Cost.** A packet every 10 s on each idle connection. A session with a backend now ends if its peer's machine cannot be reached for a minute. A session can set other values.

Checked independently: seed 290301 now holds. A machine that vanished while a reply was unacknowledged still kept its locks, which is [C32](C32-a-peer-that-vanishes-before-a-reply.md).

**Checked independently.** Without the three defaults the test reads 7,875 s and fails. The script passes for a pooled session and for one with its own backend, each after 8 s. No other kind of reset was tried.

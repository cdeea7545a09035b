# C733: a crowd never got into a replica

**Found by** independent testing of the limits.

**How it showed.** 2,000 clients connected to `replica_url` at once, on four cores. After a minute 34 were in, after 15,324 failed logins.

**Cause.** All 1,024 logins in the lobby ran side by side, so each took over its stay of a second. While anybody waited outside the oldest was thrown out, which was the nearest to its end, and it came again.

**Fix.** Connections [take turns](../861-turns-in-the-lobby.md) before their work begins, and nobody is thrown out while others queue. That is in the lobby itself, for every port that it serves, and in the shim's for PostgreSQL's own port.
The transaction endpoint is unchanged: it has always queued its logins, behind the TLS handshake.

**Tests.** `replicas/crowd_never_gets_into_a_replica`, which keeps itself to four cores. `lobby::places` simulates ten times the lobby's size, a stall, a flood, and strangers who leave just in time.

**Cost.** Strangers who take all turns delay others by up to 3 s, twice, where it took 1,024 of them to cause a delay of a second. Clients that need over a second for a login, as on a very slow network, get in 32 at a time. Cancel requests queue with a crowd.

# C51: a leader that took no new connections stayed

**Found by** independent testing of the known issues.

**How it showed.** A firewall dropped new connections to the leader's PostgreSQL, and kept the old ones. Nobody could log in for 75 s, and the status said that all was well.

**Cause.** The gateway judged the leader only by its control connection, which was an old one.

**Fix.** When a backend's connection has taken 2 s, the gateway tries bare TCP connections until one is answered. Meanwhile the leader counts as silent, so the gateway stops calling it, and it gives way.

**Not taken.** Counting slow logins as silence. A primary that is only short of CPU would be deposed, while its kernel still answers a bare connection.

**Test.** `tests/bugs/admitted/leader_that_takes_no_new_connections_stays.sh`.

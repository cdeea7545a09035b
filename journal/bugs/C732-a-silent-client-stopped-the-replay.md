# C732: one client that did not read stopped a replica's replay

**Found by** independent testing of the read replicas.

**How it showed.** Beside a client with an unread result, `CREATE DATABASE` or `DROP DATABASE` stopped the replay for 45 s. Reads at `latest` failed, the primary's statement waited, and then all sessions ended.

**Cause.** Both records wait until every backend has closed its files, and a backend that waits for its client takes no part. The bound of 2 s listed the waits that it covered: for a snapshot, a lock or a pin.

**Fix.** The list now names what a record may do: work, wait for a page, and wait out `max_standby_streaming_delay`. Anything else ends in a boot after 2 s. A boot costs all sessions, so each known wait also got a cheaper end:

| A backend that | Now |
|---|---|
| Waits for its client in any way, also for its password | Closes its files there. If it is in the way of a vacuum or a lock, it alone is ended |
| Is sending an error, and so heeds not even its own end | Has its socket shut |
| Waits for a page | Gets 40001 after the delay. Closing its files there would close the one that it reads |
| Pins a leaf just after PostgreSQL has cancelled that leaf's holders, which it does once | Is cancelled too. This was only read |

Counting all of a record's time was rejected: a commit that drops many files, or a slow pageserver, would restart the replica to no use. The supervisor's 30 s still bound a wait for a page.

**Tests.** `replicas/unread_result_stops_the_replay` and `replicas/silent_client_stops_the_replay`. Both fail on 6473b158.

**Cost.** A call that takes no interrupt for over 2 s now restarts the replica also when a database is made or dropped. Before, it held all reads at `latest` up for as long as it ran.

# B424, B425: the horizon of early replies kept dead rows where PostgreSQL has none

**Found by** independent testing of [early replies](../388-a-reply-waits-for-what-it-saw.md), before any release had them.

**How it showed.** A migration deleted the rows that an index cannot take, and its `ALTER TABLE … ADD UNIQUE` then failed on them, 11 times of 20 (B424). And one database's open write transaction stopped `VACUUM` in all the others (B425).

**Cause.** `ALTER TABLE` builds indexes too, and was not among the commands that let the horizon catch up. The horizon is the cluster's oldest transaction and is held in every database, while PostgreSQL counts each database by itself.

**Fix.** `ALTER TABLE` is listed. A vacuum, one of those commands, or a commit after a standstill of a second gives the horizon up if the oldest transaction is another database's. No reply is early until that one has ended.

| Considered, not built | Why not |
|---|---|
| A horizon for each database | Each needs a process to hold it |
| Giving it up after any standstill | One long transaction would end early replies also where there is only one database |
| Passing an old transaction by, and announcing its commit to all | It keeps early replies everywhere, and is the better design. It needs a handshake with a commit that is under way |

**Tests.** `tests/regress/primary/constraint_trips_over_a_deleted_row.sh` and `another_databases_writer_stops_vacuum.sh`.

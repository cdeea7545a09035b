# K22: a role with no grants can stop others

**Found by** reading the primary's limits.

**How it shows.** Such a role takes every connection. With one open transaction it keeps vacuum from removing rows, and the queue of notifications from being emptied.

**Stock PostgreSQL does the same,** and has the same remedies, which the primary's `LIMITS.md` lists. Ending such sessions unasked would also end a long `pg_dump`, or an application whose one role needs all the connections.

**Test.** `tests/bugs/admitted/role_without_grants_stops_others_as_on_stock.sh` compares the two. It shows that vacuum and the queue are held. It does not go on to 2³¹ transactions or 8 GB.

# C53: one role kept the row store from all others

**Found by** independent testing of analysts' sessions and the guards.

| How it showed | Cause | Fix |
|---|---|---|
| Five idle cursors of two roles kept a superuser waiting | There were five turns in all | Four more are kept for roles that have no other query there |
| Queries that had timed out filled a server's connections | A turn ended when the socket was closed, which a backend in one long call does not notice | A turn lasts until the backend has closed its end |

Ending idle cursors once others wait was dropped, since it fails honest exports.

**Cost.** Up to 23 backends where there were 15.

**Test.** `tests/bugs/analysts/idle_cursors_keep_the_row_store_from_others.sh`, `tests/bugs/guards/cancelled_queries_fill_the_row_store.sh`, which fail at d792f16.

**Six roles together.** A turn for every role would mean a process for each, outside the node's memory. So a role that has none, and waits for 20 s in which none changes hands, has one query ended.
An honest export fails only if all nine turns have stood still for that long. `tests/bugs/analysts/six_roles_keep_the_row_store.sh` fails at 1669b5b.

**Open.** Backends in calls that PostgreSQL cannot interrupt still keep their turns. `tests/bugs/analysts/long_calls_of_six_roles_keep_the_row_store.sh` is expected to fail: beside nine long `LIKE`s a superuser gets no answer in 28 s, and beside eight it does.
Its first form passed, since its calls read `pg_am`, and queries on the catalogs have turns of their own.

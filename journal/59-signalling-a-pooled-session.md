# A pooled session can be cancelled and terminated by the id that it was told

## The problem

A pooled session has no process, so the gateway makes up the process id that its driver is told. `pg_terminate_backend`
answered that there is no such process. Drivers' own tests use exactly that to break a connection, and so do applications
that end their stuck workers. Our tests never did: they asked `pg_backend_pid()`, which gives a session a backend for good.

## Options

These differ in what they get wrong, and were not measured.

| | What is wrong with it |
|---|---|
| Tell the session the id of the backend that it logged in on | That backend serves others a moment later, so the signal hits a stranger |
| A table in the primary of which session is in which backend | The session can leave between the look and the signal. An idle session is in no backend, so the primary cannot tell it from one that has gone, nor close its connection, and a failover would forget that it was terminated |
| The caller's backend asks on its own connection | An administrator who connects to the primary has no gateway. The answer would have to overtake a pipeline |
| **Each gateway keeps a control connection to the primary, and the caller asks through shared memory** | One more process for each gateway |

The gateway is the one place that knows whether a session exists and where it is, and the session's own task already deals
with cancel requests while it holds its backend. The shim asks for the session's role, checks the caller against it by
PostgreSQL's rules, and asks again with the verb. A session that is to be terminated in a backend first marks that backend as
never to be shared again, and the caller then terminates it in the ordinary way. One that is idle is closed with 57P01.
Each gateway has its own range of ids. Nothing is added to a transaction.

No hook stands between a query and a built-in function, so the shim replaces two entries of `fmgr_builtins` in the postmaster's memory.
A function of our own in the catalog would have shown in every dump.

## What it did

psycopg's suite (its tests at c079c37c, since the source package has none, against psycopg 3.3.11; without those marked
slow, timing, proxy or mypy), with every session pooled:

| | Failures and errors | Beyond those with backends of their own |
|---|--:|--:|
| Before, with backends of their own | 65 | |
| Before, pooled | 100 | 33 tests |
| With signals | 65 | 3 |
| With a session's own notifications bearing its id | 62 | 0 |

Three of the first 65 were ours as well: libpq 18 sends a cancel under TLS, and we closed the socket without TLS's `close_notify`.
Our tests had cancelled only in the clear. The gateway and the query node now announce the end. The other 62 fail with and without the pool;
those that were read come from the tests' being of another version than the library.

`pg_stat_activity` and `pg_locks` still show backends' ids. To change them would break every join between the two.

## Passwords

A new password did not end a pooled session even when all its role's backends were terminated, since the pool opens backends
without one. In PostgreSQL that is how a thief is thrown out. Now sessions share backends only with those that logged in under the
same verifier, and once that has changed or expired they are served only while one of their backends is left, as already after `NOLOGIN`.
The price is that such sessions also end if those backends go in another way. We prefer that to a thief who stays.

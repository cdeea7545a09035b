# The backend says what a session has, and the session takes it along

## The problem

2,000 connections committed 14,282 writes a second where 128 made over 50,000 ([the baseline](baseline.md)). Sessions
must share backends, by default, for applications that we have never seen.

## Options

These were weighed and not measured: they differ in what they get wrong, not in speed.

| | What it costs |
|---|---|
| PgBouncer in front | Debian's 1.18 cannot carry prepared statements. No version carries `SET` or `lastval` |
| The gateway reads SQL and pins a session that looks stateful | It cannot see into a function or a trigger. It must rename prepared statements, and then `EXECUTE`, `DEALLOCATE`, `pg_prepared_statements`, error texts and changed result types all differ. It must model which messages PostgreSQL skips after an error and during COPY |
| The shim reports "has state", and the gateway pins | Right, and useless: **every one of Kestrel's bookings gives its session state**, since an identity column sets `lastval`. So does every driver's `SET application_name` |
| **The shim reports the state itself, and installs it in the next backend** | 1,400 lines of C that reach into PostgreSQL |

## The choice

The last. The gateway keeps the state as bytes that it does not read, so a session between transactions also
survives a failover, which we had not set out to get. [The README](../crates/oltp/gateway/README.md) has the argument.

- The state goes in the client's own stream, as a message that the shim takes out in `recv`. A `SET` or a function
  call would have needed an answer, which waits at the gate, and a secret to keep clients from sending it.
- A plan that a backend lacks is made as an *invalid* plan with the old result type. Analysing it when the session moves
  in would wait for the locks, and fail with the errors, of statements that the client is not running.
- The first 32 sessions are not pooled at all. A few things cannot be made the same (`docs/limits.md`), and a small
  application gains nothing by paying for them. The cost is that those things change as it grows; `--own-backends 0`
  shows them at once, and `TIDEMARK_POOL_ALL=1` runs any of our tests that way.

## The cost

The shim finds four of PostgreSQL's static hash tables through the names of their memory contexts, and repeats one
private struct, `SeqTableData`. It does not compile for another major version until that has been compared. It also
does the password check, because `pg_hba.conf` cannot tell the gateway from a client.

## What went wrong

- **The gateway let anyone in as anyone.** It answered the primary's challenge whenever one came, and for unpooled
  sessions it passed the startup packet on as it was. A client that sent the gateway's own parameter got a backend
  with no password. The test that poses as the gateway found it before it was merged. Now the gateway's parameter
  always comes first, and the shim reads only the first.
- The first `PREPARE` crashed the backend: PostgreSQL's SHA-256 wants a resource owner, and between transactions there is none.
- Three leaks were found by thinking and are now conversations in the tests. A shared plan would have given one
  session another's `'now'`, or a constant read in another time zone. A custom setting would have gone from NULL to
  empty once any session had used it. A demoted superuser's new session could have used `SET SESSION AUTHORIZATION`
  in a backend from before.

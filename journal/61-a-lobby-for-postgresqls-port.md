# PostgreSQL's own port has a lobby

## The problem

A connection that names a role and then says nothing takes one of `max_connections` until `authentication_timeout`. With enough of them
nobody could log in, and the pool could not grow. The documents said so and advised a firewall, and the test of floods sent that port only 30.

## Options

They were weighed and not measured.

| | What is wrong with it |
|---|---|
| A shorter `authentication_timeout` | A flood need only be faster, and slow honest clients are thrown out when there is no crowd |
| The supervisor listens, and passes bytes on | A hop for every transaction |
| The supervisor listens, and hands over the socket | It cannot check a password or speak TLS for PostgreSQL, so the strangers still reach it |
| **The shim counts the postmaster's children that have not logged in** | It replaces four more functions of the C library |

The rule is that of [the other ports](../docs/security.md#noise-and-floods). While the lobby is full, the postmaster's `select` reports no connection,
so newcomers wait in the kernel's queue and the postmaster goes on with its other work. The oldest visitor is sent SIGTERM once it has had 2 s,
which is what PostgreSQL's own timer comes to. A place is cleared when its process is waited for, so the signal cannot reach a later process
with the same id. A gateway's connections leave the lobby as soon as they have proved its key.

The test sends more stalled logins than `max_connections`, with PostgreSQL's timer out of the way. Before, a new session got 53300.

## The cost

Strangers can still take half of `max_connections`, up to 1,024 processes. With the default settings the lobby turns over 500 a second, so a flood that is faster
delays new connections, the pool's too, for as long as it lasts.

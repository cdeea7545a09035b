# A busy backend changes to a Unix socket after its login

## The problem

A round trip to a backend costs 11.3 µs by TCP and 6.8 by a Unix socket. Worse, a gateway uses TLS to any address but loopback, even that of its own machine, and an encrypted connection gets no [batches](300-batches-to-one-warm-backend.md).
So a cluster on real machines had none. [Journal 320](320-cheap-moves.md) lists why the socket had been left out.

## The options

| | |
|---|---|
| PostgreSQL listens at a Unix socket | A second way through authentication, and a name that anyone can take first. Most of a pool comes from clients' logins, which would have to be replaced |
| Each backend listens at a name of its own | When it dies, another process can take the name before the gateway notices |
| **The gateway listens, and a backend that has logged in calls it with a token** | Chosen. [The gateway's README](../crates/oltp/gateway/README.md#why-a-unix-socket-is-as-safe) has the argument |
| Batches over TLS | A signal's handler ends a long batch, and cannot call OpenSSL. A record that is encrypted in advance uses up its number whether it is sent or not. So a gateway on another machine still has no batches |

Only the backends of a busy worker on divided cores change. Everywhere else the gain is small, and a test that cuts a connection with a filter would cut nothing.

The gateway's poller watches the socket only for reading. A Unix socket announces room whenever its peer has read, which would wake the worker in the middle of every request.

## What it gained

Measured as in [journal 340](340-a-write-has-no-large-item-left.md). On loopback, the backends' sending fell from about 3% of all samples to 1.1%. Two stretches of 4 s, before and after, showed no difference: 220 and 220 µs a write.

With the primaries at an address that takes TLS, it brings batches. Seven windows took turns at the rate that stands for 40,000, on cores that a test run was using too. The new build has journal 340's changes as well.

| µs a write | | Median |
|---|---|--:|
| `5f0a51ed` | 234 · 326 · 313 · 307 · 263 · 315 · 382 | 313 |
| New | 219 · 218 · 199 · 174 · 225 · 217 · 212 | 217 |

## What it found

Under load, a few batches ended with 08006. A backend that has begun a message and must wait for the rest says that it sleeps, and the gateway took that for a malformed answer to its batch.
The change of sockets leaves such a gap, but so does any batch that arrives in two parts. The gateway now passes over those frames.

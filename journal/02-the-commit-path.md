# The commit path: a ring, and a gate on every reply

## The problem

A commit may be acknowledged, or seen by anyone, only once a majority of the safekeepers has it. Kestrel also
has rows that are updated 500 times a second, and a lock held over a 1 ms round trip caps a row at about that.

## Options

From throw-away prototypes without a pageserver or an election: one-statement transactions, closed loop,
thousands a second, on one 32-core machine. Most are single runs. "+1 ms" delays each acknowledgement.

| Design | 16 clients | 128 | 128, +1 ms | One hot row | Hot row, +1 ms | Holes with the quorum frozen |
|---|---|---|---|---|---|---|
| PostgreSQL, local fsync only | 23 | 73 | | 3.1 | | |
| PostgreSQL, 2 standbys, `ANY 1` | 12 | 36 | 33 | 1.0 | 0.45 | |
| `fdatasync` waits for the quorum | 15 | 55 | 32 | 1.6 | 0.55 | none found |
| Proposer as synchronous standby | 20 | 34 | 31 | 1.1 | 0.50 | visible after the postmaster is killed |
| Ring, releasing PostgreSQL's sync-rep queue | 19 | 50 | 43 | 1.4 | 0.54 | the same |
| **Ring and reply gate** | 26 | 79 | 54 | **22** | **9.8** | none found |

The gate wins because locks are released before the wait. Its price is that under write load *every* reply
waits for a round, reads and the statements inside a transaction too. Kestrel's mix has 180 replies for each
100 commits.

## What we changed from the prototype

**Where the log's final bytes end.** The prototype copied PostgreSQL's half-filled last page and let record
checksums find the end. A torn record passes a 32-bit checksum once in four billion; at a guessed hundred torn
sightings a second that is about once a year, in committed log. The shim now publishes the position that
PostgreSQL itself reports as written, and the supervisor never looks past it.

**Three attempts at speed**, each measured against PostgreSQL with two standbys in the same run. Kestrel's
mix, 500,000 bookings, 8 s runs on an otherwise idle 32-core VM; Tidemark's rate over the peer's, three runs:

| Commit | Change | 16, direct | 16, gateway | 128, direct | 128, gateway |
|---|---|---|---|---|---|
| `399d971` | The log also goes to the primary's own disk | 0.98 1.01 0.97 | 0.83 0.93 0.86 | 1.23 1.41 1.23 | 0.99 1.19 1.04 |
| `9de59de` | Only where PostgreSQL reads it back | 1.00 1.05 1.01 | 0.81 0.95 0.86 | 1.09 1.25 1.32 | 1.10 1.07 1.20 |
| `c7fb0e0` | Woken backends wake the rest; `BEGIN` is not held | 1.01 1.06 1.02 | 0.92 0.89 0.93 | 1.41 1.39 1.30 | 1.17 1.55 1.15 |

The first two rows alternated with each other. The third was measured later, and also has a gateway with
fewer threads and the closing of the sequence hole below, which costs a little.

- We expected the local write, made under the lock that all commits queue for, to matter. It is about 3% at
  16 clients and lost in the noise at 128. Skipping it is kept because it takes a disk, and its stalls, off the
  commit path. It costs `pg_walinspect`, which is refused.
- A profile at 41,000 commits a second had 73% of the commit thread's time in waking backends, half a
  millisecond for each round, in which no append left. That thread now wakes three, and they wake the others.

**The goal, to beat the peer, is met on direct connections and missed through the gateway at 16 clients.** With
so few clients the rate is one over the latency. The gate waits 1.65 times for each commit where the peer waits
once (for two syncs in a row), and the gateway adds two hops to each of those replies. Waiting only for the
commits that a reply could have seen is the next thing to try.

One row, with 1 ms added to acknowledgements: 6,568, 7,611 and 7,619 updates a second from 16 clients, and
11,333 to 13,086 from 32.

## Holes that tests found

- **A bare `NOTIFY` got out.** We forced a synchronous commit for every transaction with an id. `NOTIFY` takes
  its id after that callback has run. The commit is now forced for all.
- **A sequence's value, drawn in a transaction that was still open, came again after a failover.** PostgreSQL
  documents the same for a crash, and at first so did we. But that reply did reflect log that no majority had.
  A reply that may hold values now writes the log behind them first.

# Stock PostgreSQL with a shim

## The problem

The primary must send its log to safekeepers, hold replies until a majority has it, and read pages that
are not on its disk. PostgreSQL 15 has no interface for any of the three: no hook in the log's writer, and
no replaceable storage manager.

## Options

Figures are from throw-away prototypes (January 2027, one 32-core machine, one disk, loopback, mostly
single runs), so only large gaps mean anything.

| Option | For | Against |
|---|---|---|
| Our own engine | Any design is possible | Users lose their drivers, ORMs, extensions and SQL |
| A fork of PostgreSQL, as Neon keeps | A storage manager of its own; command ids can be added to the log | Every security release must be merged and shipped by us. Its changed log format is not what stock tools read. Neon's November 2024 version reached 0.33 to 0.37 of a PostgreSQL with only its local fsync (medians of three alternating runs) |
| Stock, with the proposer as a synchronous standby | Supported interfaces only | 34,000 commits a second at 128 clients against 79,000 for the shim. An unreplicated commit became visible when the postmaster was killed. It does nothing for pages |
| **Stock, with a preloaded library** | The distribution's binaries and updates. `pg_waldump` and stock recovery read our log, which gives tests an oracle that shares no code with us | It rests on which C library calls PostgreSQL makes. The log lacks command ids, so eviction needs a rule ([03](03-the-primarys-page-cache.md)) |

A FUSE file system was not built. It could serve pages, but it cannot see a reply leave.

## The choice and its cost

The shim. Its risk is a call that it does not intercept, which in the prototype gave zeros for data three
times: `read` in `CREATE DATABASE`, paths that begin with `./`, and stdio. Chasing each spelling would
never be provably complete, so the placeholders are made unreadable instead: mode 0200, opened for writing
only. Any read that misses the shim now fails with an error. The price is that an ordinary user cannot
`cp -r` a primary's directory, which holds nothing worth copying.

## C, not Rust

The first sketch had a Rust library. It became C, for three reasons.

- It raises PostgreSQL's errors, which `longjmp`, takes PostgreSQL's locks, and reads its parse nodes.
  In Rust nearly every line would be `unsafe`, over declarations copied by hand.
- Compiled against the real headers, a change in PostgreSQL 18 is a compile error and not a wrong offset.
- Rust's standard library calls the very functions that the shim replaces.

The cost is a build dependency on `postgresql-server-dev-15`, and two languages on one shared memory. So
that the layout is not written twice, the C header is generated from `crates/pg/shim/src/layout.rs`.

## Wrong guesses

- That PostgreSQL, run as an unprivileged user by root, could be given its data directory by path. A clone
  under `/root` is closed to that user. It gets an open descriptor and `-D /proc/self/fd/3`.
- That asking PostgreSQL for its written position is harmless anywhere. It overwrites a variable that the
  log's writer is using, and a debug message can be sent from inside that writer, when it makes a new
  segment. The shim now makes segments itself, and refuses to send under that lock.

# Commit status as shared pages, shipped whole at boot

## The problem

A primary boots from an empty directory, and `rows-at` does so at any retained position. Both need what
PostgreSQL keeps outside relations, above all two bits for every transaction that is not yet frozen. That
is 50 MB at PostgreSQL's default `autovacuum_freeze_max_age`, which 40,000 transactions a second reach in
83 minutes, and up to 512 MB when vacuum falls behind. Pageservers need it at many positions, and must
keep it current for every record. At that rate 32-bit ids also wrap around within the retention.

The prototypes had shown that a made-up checkpoint and control file are enough for PostgreSQL to start in
45 to 260 ms, and that a boot which forgets `pg_twophase` loses prepared transactions silently.

## Options

`cargo bench -p tidemark-node --bench state`, one run, on a 32-core machine that others kept at a load of
32. One transaction in a hundred aborts, at random.

| | 200 million transactions (47 MB) | 1,000 million (238 MB) |
|---|---|---|
| Snapshot by copying a flat array | 39 ms | 193 ms |
| **Snapshot by sharing pages**, in segments of 32 | 0.036 ms | 0.15 ms |
| Following the log, parsed records a second | 20 million | 19 million |
| Encoded with lz4, a page at a time | 8.4 MB | 42 MB |
| Encode + decode + making the boot's files | 78 + 88 + 39 ms | 365 + 402 + 169 ms |

Not built, so not measured: storing these pages in the layers like any others and fetching them on demand.
That would make the boot's cost constant. But the shim would have to intercept a second family of files,
whose page numbers come round again, and every visibility check of the columnar path would be a page lookup.

## The choice

One in-memory value, `ClusterState`, whose clone shares all pages. A record yields a small `StateChange`
only if it changed something, which is about twice a transaction. Any position is a snapshot plus changes.

Pages are keyed by 64-bit ids and never reused. This removed a class of trouble that we had expected to
handle case by case. Recent 15.x minors zero a multixact offsets page before the last multixact of the
page before is logged, and older ones after; PostgreSQL's own redo has some sixty lines to tell the two
apart. Here those records do nothing. The boot tests pass on 15.18 and 15.20; the older order has only a
unit test.

## The cost

- Boot time does not follow the database's size, but it does follow the number of unfrozen ids: about
  0.2 s at the default age and 1 s at five times that, before the transfer and the writing of the files.
- Multixacts are held the same way, at 4 bytes each and 5 a member, on every pageserver. A workload that
  makes them at a high rate (many concurrent foreign-key checks on the same rows) can reach gigabytes before
  `autovacuum_multixact_freeze_max_age` ends it. Lowering that setting is the remedy for now, and fetching
  members on demand the next step.

## Guessed wrong, or found on the way

- The first plan passed `max_connections` and its kin to the boot, for `pg_control`. Then PostgreSQL would
  see no change and log none, and a stock standby would not learn that it is too small. The control file
  has the values last logged instead.
- `pg_resetwal` writes `wal_level = minimal` into `pg_control`, from which archive recovery will not start,
  so genesis rewrites it.
- A test expected the reply gate to keep sequence values that an open transaction had drawn. It does
  not: their record need not be written before the reply. As in PostgreSQL, a value is safe once the
  transaction that drew it commits, and that is what the test now checks.

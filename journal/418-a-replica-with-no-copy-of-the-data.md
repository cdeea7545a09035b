# A read replica with no copy of the data

## The problem

An application's reads had two places to go: the one primary, or the analytic endpoint, which has neither PostgreSQL's indexes nor its extensions.
A stock standby needs a copy of all data, and so hours to start. [The replica's README](../crates/oltp/replica/README.md) has the design that was built, and its four invariants.

## Options

| Option | Against it |
|---|---|
| Patch redo to skip pages, as Neon does | PostgreSQL is stock here |
| A row store for each position | A boot of 290 ms for each new position |
| Promote a replica at a failover, in place of the waiting primary | Promotion makes a timeline that the pageservers refuse, and its cache has its readers' pages |
| A stock standby that fetches each page that it redoes | The prototype took 52 s for 48,000 writes |
| **A stock standby whose redo is handed a decoy for a page that it does not hold** | It rests on three exports that PostgreSQL does not promise |

The prototype, on 15, beside a stock standby's 7 to 9 µs for each of Kestrel's writes:

| Replay | CPU for a write |
|---|--:|
| The prototype, with all pages held | 20 to 23 µs |
| With 16 MB held, and 72% of blocks skipped | 13 to 18 µs |
| That without decoys | 47 µs |
| **As built**, at 39,000 writes a second, with no readers and with them | **5.9 and 7.2 µs** |

## What differs from the prototype

These were made together, so none has a figure of its own.

- **The log comes through the ring**, which a primary writes and a replica reads. The prototype wrote files that PostgreSQL polled: a fifth of its time was `fnmatch`, and it took half a core when idle.
- **The control file is never written.** A standby notes there how far a restart must replay, and did so at each commit, since all of ours ask for it. A replica never restarts in place.
- **A fetch names the page's last change**, from a table of 262,144 positions. So it need not wait for a pageserver to come as far as the replay.
- **The open transactions come from the commit status.** The prototype waited for the primary's list, which comes every 15 s and overflows. A boot beside 100,000 subtransactions needs no wait.
  Only exclusive locks are asked of the leader.
- **One crate, `postmaster`, runs every PostgreSQL at a position**: the primary's, the row store's, `rows-at` and a replica's. Each reader of pages needs a `Held`, which only a hold can make.

## The traps, and their tests

All are in `tests/regress/replicas`, and run on 15 and 18.

| Trap | Test |
|---|---|
| A shutdown checkpoint takes open transactions for aborted; their list is rare, and overflows | `beside_open_transactions` |
| A slow query stops the replay | `a_slow_query_is_cancelled`, `a_client_that_does_not_read_holds_nobody_up` |
| Our log asks for a check of consistency, which reads skipped pages | `under_load` |
| `CREATE DATABASE` copies files that were never opened | `databases_come_and_go` |
| A record on two pages and a read of two blocks wait for each other | `under_load`, with six kinds of index |
| A load flushes the buffers | `a_load_leaves_the_buffers_alone` |
| `read_only` meant a login by the gateway's key | `rights_are_todays` |

Reading PostgreSQL's source found more: ids that a boot skips were taken for running, a lost transaction kept its locks behind a prepared one, a checkpoint reads a prepared transaction's record again,
and a standby pauses for ever when the primary's limits exceed its own. See `c/records.c`.

## What went wrong

- A cancel that had come before a request was taken for that request's, while it waited.
- Redo empties a GIN index's deleted page, and the primary does not. The comparison of pages leaves those two fields out.
- A test that paused two safekeepers was answered all the same. SIGSTOP stops a process only once one of its threads has run.
- The first version passed the gateway's address for the client's, so `pg_hba.conf` judged the wrong one. The gateway now answers a replica's challenge, which names no term and so opens no primary.

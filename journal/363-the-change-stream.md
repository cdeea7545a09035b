# The change stream is PostgreSQL's own walsender

## The problem

Slots were refused, so there was no Kafka, search index or cache behind Tidemark, and no way back after a move. A stock slot needs two things that a primary here lacks:
a disk that keeps the WAL, and a disk that keeps the slot. [STREAM.md](../crates/pg/shim/STREAM.md) has the design. A prototype, made independently, found most of its traps first.

## Where to decode

| Option | Verdict |
|---|---|
| **The walsender, on the leader** | Chosen. Protocols, exported snapshots and plugins come with it |
| On a follower | 15 cannot decode on a standby, and a follower cannot log its slots. It saves under one core |
| From the feed's differences | They net out changes, and have no transactions or keys |

On stock 15 and 18, with Kestrel's mix, `wal_level = logical` made the log 9 to 17% larger (348–361 bytes a write, and 383–423), and the backends' CPU stayed within the noise.
So it is off by default.

## What the decoder reads

| Option | Against it |
|---|---|
| The primary's own WAL, with each message held at the gate | The local files are holes. After a failover they are empty. And each message would wait for a round of heartbeats |
| A spool of segment files, as in the prototype | It needs a window for each reader, a way to ask for one, and trimming. The prototype spooled all from the oldest slot, with no bound, on a disk that is not believed |
| **A socket for each decoder** | Chosen. The socket's buffer is the window, an idle slot costs nothing, and a boot waits for nothing |

The primary may not depend on the pageserver's crate, so the command hands it the archive's reader as a function. Asking a pageserver would have changed that protocol, for no gain.

A wrong guess, found by reading before it ran: that a decoder's start can be read from its slot at its first page. A consumer's first reply can move `restart_lsn` past the decoder, by a candidate left from an earlier connection.
So a stream takes its start when it sends `CopyBothResponse`.

The prototype's author advised that the waiting primary spool too, since a slot restarts 15 s or more back, often behind the safekeepers' log (100 MB took 9.9 s from a slow store).
Two smaller things replace that. Running transactions are logged after each 16 MB. And a slot that moves holds the safekeepers' log ([364](364-slots-in-the-log.md)).

## What failed

- **On 18 the first vacuum of a catalog stopped every pageserver.** Under `logical`, `Heap2 VISIBLE` has one more flag beside the map's bits, and redo refused it. The prototype had never vacuumed a catalog on 18.
  The first run of the scripts found it. The test of redo now has two workloads under `logical`, and requires the three kinds of record that it used to excuse.
- The bugs planted in C had been asleep whatever their name, because PostgreSQL is started with an empty environment. The stream's patch passes the variable on, for all of them.

## Refusing the rest

No hook sees a replication command. `replication=true` finds no line in `pg_hba.conf`. On a logical connection, a physical slot is refused where its directory is renamed, and
`START_REPLICATION` and `BASE_BACKUP` at their first message. Parsing the client's queries in the shim would refuse a backup before its checkpoint, but is a second parser.

The shim does not share a walsender's backend, so the gateway only passes its bytes on, with no turn. It ends the connection when it has an heir, which would otherwise wait 30 s for it.

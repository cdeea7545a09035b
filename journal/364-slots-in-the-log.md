# A slot is a record in the log, and holds only log

## The problem

A primary boots from nothing, so a slot must be in what the pageservers keep. The prototype carried slots without their snapshots once, on purpose: 11 rows waited before a failover, and 0 after, with no error.

## What is logged

| Option | Against it |
|---|---|
| Every file of `pg_logical`, as Neon does | Idle slots overflowed its storage, and it now drops them |
| Slots in the bucket, beside the log | Nothing would order a slot's move before the vacuum that relies on it |
| **The slot's data, and the one snapshot at its restart position** | Chosen: about 200 bytes, and the snapshot's 130 or more only when it changes |

The record is made from shared memory under the lock of the slot's file, and not from the file. So the same code logs what a consumer has confirmed, each second.
Marking the slot dirty for that would add a third saver to a race that PostgreSQL has between two. These records are marked unimportant, or each would be confirmed and logged again, and an idle cluster would never be idle.

`pg_replication_slot_advance` logs at once. `pg_logical_slot_get_changes` does not, on purpose: if the primary dies before the reply, the rows should come again.

## Formats

Raising `state::FORMAT`, as the prototype's author advised, would change the envelope of every stored object, and an image must be made again with the same bytes.
So slots follow the state in a snapshot (ledger format 6) and in a boot state, where an earlier release reads past them.

| An earlier release | What keeps it from harm |
|---|---|
| A pageserver would pass over the slots' records | Each new slot is preceded by a record that it takes for damaged, so it stops. A boot state with no slots after it leaves the stream off |
| A primary would write at `replica`, and vacuum | It logs `max_wal_senders = 0` at its boot, which invalidates every slot |

`wal_level` itself is not in the log. A slot is, and any slot keeps the stream on. With none, two primaries that disagree harm nothing.

## Holds

A hold by lease, as queries have, would lapse while no primary runs, and would keep pages too. The uploader reads the slots from its own ledger instead.

A reader of a store that takes 2 to 5 s lists, fetches, and finds that the safekeepers have trimmed further meanwhile. By estimate it might never reach them. So a slot that has moved within 30 s also holds up to 1 GB there.
One that is idle holds nothing there, so it cannot fill their disks.

## Limits

PostgreSQL invalidates only at a checkpoint, which comes each 15 minutes, only by bytes, and waits for the slot's user. The shim looks each second, also at transaction ids, and does not wait.
The warning for ids comes at `autovacuum_freeze_max_age`, 200 million, and not at the 500 million that was advised: from there on autovacuum goes through the catalogs again and again in vain.

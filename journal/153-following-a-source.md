# Following a source

**Problem.** `import` needed the source's writers stopped for the whole copy, about a minute for each half gigabyte. The goal is 10 GB under 5,000 writes a second, with a stop of under 10 s.

## Reading the changes

| Option | Outcome |
|---|---|
| Poll `pg_logical_slot_peek_binary_changes` through `psql` | Built first, on the branch `pg18-follow`. Each call decodes again from the slot's restart point, which is 15 s old at best, and as old as the oldest writer at worst. That is by reading; its rate was not measured |
| A replication client of our own | `tokio-postgres` has no `CopyBoth`, and URLs, password files and TLS would differ from the rest of `import` |
| `pg_recvlogical` on the slot | It confirms what it has printed, applied or not, so a kill loses changes |
| **`pg_recvlogical` on a copy of the slot** | It takes a second slot. The first moves only as far as the copy has committed |

Tidemark has no replication origins, so a row in the copy says how far is applied. Each batch moves it in its own transaction, and only from where the batch began.
The slot of the first copy is temporary until that copy is whole, so a failed one holds back no WAL.

## Applying them

The first attempt planned a statement for each row. Now each form of change is a temporary `SECURITY DEFINER` function of the table's owner, and one statement calls those for many rows, in the source's order.
Statements on sets would need the changes collapsed by key, and could break a second unique index on the way. A procedure did not work: the shim counts `CALL` as a definition.

## The cutover

The first attempt compared every row before it let writers in, which cannot take 10 s for any size. Comparing earlier, at a second slot's snapshot, would add a mechanism and leave the last changes unchecked.
So the cutover takes a snapshot of each side, lets the writers in, and compares those. A user who would rather know first waits for its end.
Before that, the first copy has been read back, every change has had to find its row, and triggers have kept other writers out.

Two marks in the source's WAL, with no change between them and no writer holding a lock, show that the snapshot is what the copy has. A mark also flushes commits made with `synchronous_commit` off.

## Changes of the schema

A cheap digest of the published tables is compared before each commit. It has the `xmin` of each column, since `ALTER TYPE ... USING` can change every row, send nothing and leave the dump alike.
A dump of the schema is compared every ten seconds or so, and names what differs.

## Found by independent testing

- **W88.** Values were cast from `text`, so a user's cast to `jsonb` changed them. Only the cutover's comparison noticed. They now travel as a temporary type, which can have no cast.
- **W89.** The digest had only the published tables. Until the next dump, transactions were committed without their rows in a new partition. It now has every table.
- **W90.** The slot's snapshot is older than the locks, so a table that was truncated between them was copied empty. Each table's file is now compared once it is locked.
- **W91.** A key was compared by its column's collation, and not its index's, so one delete took two rows of a caseless column.
- `VACUUM FULL` changes the `xmin` of a column that was added with a default, and so ended following. A column's default now stands for it.

## Figures

`scripts/bench-move`, one run of a development build, with everything in memory, on 32 cores under a load of 130 from other work. pgbench's tables of 858 MB, 5,001 rows written a second, `--jobs 8`.

| | |
|---|--:|
| The rows' copy | 7.3 s, or 117 MB a second |
| With the schema, the indexes and reading back | 17.9 s |
| Caught up | At the first report, 10 s later |
| From the writers' stop until they may start | 1.6 s |
| Until every row is compared | 7.7 s |

## Left

One session applies, so a copy that is larger than the primary's cache waits for each page in turn. Reading ahead by key, from other sessions, would mend that and keep the order.
Unlogged tables and those with no identity could be copied at the cutover, and are refused. A change of a column needs a new copy.

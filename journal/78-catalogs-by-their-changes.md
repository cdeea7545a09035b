# Reading and sending only what has changed in the catalogs

## The problem

Every commit with invalidation messages, also that of a temporary table or of `ANALYZE`, had each pageserver read all
of that database's catalogs again and print every view, inside the step that all query nodes wait for. The whole
database was then compared and sent. A cut went through every table five times, a table was found by name with a
linear search, and each step copied a hash map of all relations. We knew it from reading the code, and from a temporary
domain that stalled `latest`. It got past the tests because none has more than a few dozen tables, and journal 15
had decided it without a measurement.

## Which rows to read

These were decided by what each needs to be right. Only the last was built and timed.

- *The commit's invalidation messages.* They give a hash of a cache key and no TID, and `pg_inherits` has no cache.
  The rows would still have to be found.
- *Let every shard note the catalogs' changed blocks as it follows the WAL.* It needs no message. But after
  `VACUUM FULL pg_index`, nothing in the WAL says that the new file is a catalog.
- **Treat a catalog as any table.** Read the blocks that a record changed, and those that waited for a transaction which
  has committed. Other shards are asked which of their blocks changed, once for each database that changed and once for the
  shared catalogs. The counts of journal 15 stay, so a step without DDL asks nothing.

## Which objects to make again

Written rules ("a renamed type changes the tables that…") would miss a case sooner or later. So the code that makes an
object notes every oid that it looks up, and the object is made again when a row under one of them changes.
Rows of temporary objects are dropped as they are read. The price is that a lasting table's column of a temporary type is
kept as bytes.

The pageserver keeps 64 catalogs, with gaps that grow with their age. Keeping the last few would not do: at 100 changes a
second, the publisher's last position would always be gone.

## A wrong guess

We meant to find what two catalogs differ in with `imbl`'s `OrdMap::diff`. Its source (6.1.0) shows that after a shared leaf it steps
over the first entry of the next one, and `==` is built on it. A table could have changed unseen. `types::objects` is a
small trie instead. `imbl` is still used where nothing is compared.

## Figures

`make bench-tables`, one run of 4 s for each figure, in the dev profile, on 32 cores that others kept at a load of 30 to 50.
There is no run of the old code beside it. In ms, with 100 temporary tables a second:

| | 10 tables | 20,000 tables |
|---|---|---|
| A small query, p50 / p99 | 9.7 / 24 | 10.2 / 24 |
| `latest` after a row | 12.0 / 30 | 12.3 / 18 |
| `latest` after `CREATE TABLE` | 11.8 / 21 | 12.4 / 18 |
| The mean step | 1.8 to 2.6 | 2.2 to 3.3 |
| The mean cut of 10 changed tables | 117 | 100 |

That cut took 247 ms, against 141 ms, in an earlier run in which cuts still went through every table.

Making 20,000 tables at once still hurts. The cut that has them took 45 s in that run and over 160 s in another, at a load of 90. The
local store was the busiest process meanwhile, and the status showed no newer cut of any table. For some ten seconds after it, `latest` took
200 to 470 ms at the median and up to 560 ms at p99. A profile then showed the query node decoding columns of the catalog. The likely
cause is that a table which was behind gets a bridge of its own, and each bridge is sent a catalog of its own. Since then such a crowd of
tables has its own lane in the publisher, and a bridge is sent no catalog. In one trial with 8,000 tables, at a load of 35 to 65, another table
was published at least every 15 s or so, and a login and a fresh query together took 50 to 370 ms.

A step still costs the catalog blocks that were written since the last one that read any. So a transaction that
writes gigabytes to the catalogs holds up one step for as long as they take to read.

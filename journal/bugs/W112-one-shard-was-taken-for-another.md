# W112: one shard's rows were taken for another's

**Found by** independent testing of the storage.

**How it showed.** Two pageservers of different shards exchanged machines, by the manual's steps. Four of eight tables then had their new rows twice,
and four lacked them, in the lake too. The same followed a split that was given up and run again, if a node had started in between. Or that split never ended.

**Cause.** A connection proved the cluster, the epoch and the protocol, and not who was listening. Whichever pageserver had the address sent its own stripes.
And a node preferred its file's addresses to those that a split announced, even for shards that the file did not count.

**Fix.**

- In the handshake the client names the node and the shard that it means, and the server names itself. Both refuse a difference. That covers pages, the feed and a query's shares.
  Safekeepers already had such a check in their first call, and their protocol is unchanged.
- Each request to a node's HTTP endpoint names the node, the shard and the epoch, and any other answers 421. That covers testimony, leases on roles, the gate's streams and layers' files. A status names its sender instead, now with its shard.
- The gateway's connection to a query node is PostgreSQL's protocol, and names nobody. So it passes an analyst on only to a node whose status has just shown who it is.
- For a shard that its file does not count, a node tries both the file's addresses and the split's.
- A shard that finds a stripe to differ from the lake names the table in its status, and the publisher writes it anew from the pages. A table's stripe that was imaged as pages
  is always imaged again as rows. Before, one of which the lake had no row was never compared a second time.

**Options that were dropped.**

- Letting the split's addresses win. A deployment that was split with `--config` keeps the old count in its files, and then a later move would never be seen.
- Numbering the layouts. It does nothing for files that were written by hand.
- Leaving a spoiled table to `VACUUM FULL`. That locks it, and nobody is made to run it. The reason for leaving the lake alone was to keep the evidence, which earlier cuts do.

**Cost.** Three protocols have new versions, so nodes of the last release cannot read from upgraded pageservers. The handshake has one more frame, and no more round trips.
The chaos tests' nodes would have got round their proxies by the split's addresses, so those now lead through a proxy that has the troubles of all links to that node.

**Tests.** `tests/bugs/storage/moved_pageservers_spoil_the_lake.sh` and the three `second_split_*.sh`, which fail without the fix.
`splits::a_file_with_other_pageservers_at_its_addresses_gives_the_same_rows_and_pages`, `compaction::a_table_whose_rows_the_lake_lacks_is_written_anew`,
and `both_ends_refuse_a_connection_that_is_meant_for_another_node_or_shard` in `wire`. `scatter::the_one_address_leads_to_no_query_node_of_another_cluster` was seen to fail without the fix.

## Earlier positions

Their cuts keep the wrong rows, and analysts got those until they expired.

A spoiled table is now written anew as a new Iceberg table, with another UUID. At a past position a query node reads a table from its pages if the newest cut has it under another UUID. No format changes.

**Cost.** Such a read takes all the table's pages. Each statement at a past position goes once through the newest cut's tables, in memory. An engine that has the table open must load it again.

**Not covered.** A table that was dropped or rewritten before any image showed it to be spoiled.

**Test.** `images compaction::an_image_that_differs_from_the_lake_is_not_published` reads the forged cut's position. It also requires again that every cut has the forged files until the table is written anew.

## Between the upgrade and the image

**Mended:** [each such table is compared with its pages before it is read](../275-an-earlier-lake-is-proven-before-it-is-read.md), also one that was dropped or rewritten. What follows is what came before that.

`tests/bugs/storage/spoiled_lake_is_read_after_an_upgrade.sh` is the expected failure: 2422e60 spoils the lake, and this release reads it. Nothing but a comparison with the pages tells such a table from a sound one. These were designed, and the second was built.

| Option | Why not |
|---|---|
| Write every table of a sharded cluster anew at the upgrade, under a new UUID | It is right, and all who never moved a pageserver pay: the whole lake is written and imaged again, and for a retention each read of the past takes all of a table's pages |
| The same for cuts of format 10 alone | d792f16 and 1669b5b have carried such tables into cuts of format 11, and no table says which release wrote its rows |
| Image every changed stripe once, at the upgrade | That is `checkpoint --compact`, the upgrade step. Analysts get the wrong rows until it has ended |
| In the past, read every dropped or rewritten table from its pages | For want of that mark it would be for ever, and a large table that was dropped by mistake is just what the past is read for |

### The attempt

[The patch](W112-writing-all-tables-anew.patch) marks each table of a cut before format 11. Query nodes read a marked table from its pages, at any position. The Iceberg catalog refuses it, and the publisher writes it anew under another UUID.
This script and [W137's](W137-a-new-table-inherits-dropped-rows.md) both passed with it. It was then tried on a sound cluster of 2422e60, with one table of 4 million rows and `--query-memory 400MB`, on a busy machine:

| After the upgrade | Without | With |
|---|---|---|
| The first answer to `count(*)` | At once | After 21 s of refusals |
| A position from before the upgrade | 0.3 s | Fails for want of memory, and would for all its retention |
| Parquet in the bucket | 134 MiB | 269 MiB |

It was not kept. The wait grows with the lake, and would be a cost. But every cluster would lose the past of its large tables, which is promised, for the sake of the few that are spoiled.
It also misses a table that d792f16 or a later release has carried on. `checkpoint --compact` and `verify` remain the upgrade's step.

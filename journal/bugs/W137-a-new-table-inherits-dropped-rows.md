# W137: after the oids wrapped, a new table inherited a dropped table's rows

Found by independent testing with wrapped oids.

Between two cuts a table was dropped, and a new one took its oid and file number. Analysts got the 5,000 old rows beside the new one, and so did the lake.
A difference took the same oid and file number for the same table, and compared only the blocks that a record had changed.

**Fix.** The ledger tells which file numbers were dropped and taken again since the earlier position, and the table in such a file is reset, whatever the catalogs say.
The transaction that made the table would not do as a sign, since a table can get its own earlier number back.

**Cost.** Each difference makes one pass over the ledger's files, in memory. It was not measured.

**What remained,** until [such tables were proven first](../275-an-earlier-lake-is-proven-before-it-is-read.md). A lake that 2422e60 or earlier gave such rows keeps them until the table is next imaged, which finds the difference and has it written anew. `tidemark checkpoint --compact` does that at once, also for an empty table.
`tests/bugs/history/earlier_lake_keeps_a_dropped_tables_rows.sh` failed, and passed with `COMPACT=1`.
Nothing in a cut tells such a table from a sound one, and the ledger forgets a reused number with the retention. So only comparing every table with its pages would find it, and an upgrade would have to refuse all queries meanwhile.
Writing every such table anew [was built](W112-one-shard-was-taken-for-another.md#the-attempt), and passed the script. It took the past of large tables from every upgraded cluster, and was not kept.

**Tests.** `empty_table_inherits_a_dropped_tables_rows.sh` and `dropped_tables_rows_come_back_under_its_oid.sh` in `tests/bugs/history`, which fail at 2422e60.

## Other engines

While the new table was held back, the Iceberg catalog served the dropped one's rows for it, if it had the same name and columns too. Rows that one transaction had moved out of it were then in two tables.

The publisher now notes that a cut shows what a reset table lacks, so the catalog answers 503 until that is written (`publisher/src/ties.rs`).
A first attempt left out the tables that the catalog counts as altered, and failed: this one is among them, though it is equal.

A table that was replaced while it was already held back was still missed, since the cut's difference passed it over. A difference now names it as reset even to a reader that has it behind.

**Test.** `tests/bugs/history/held_back_table_is_served_with_a_dropped_ones_rows.sh`, which fails without this. Its case `EARLY=1` fails at 1669b5b.

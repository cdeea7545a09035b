# W137: after the oids wrapped, a new table inherited a dropped table's rows

Found by independent testing with wrapped oids.

Between two cuts a table was dropped, and a new one took its oid and file number. Analysts got the 5,000 old rows beside the new one, and so did the lake.
A difference took the same oid and file number for the same table, and compared only the blocks that a record had changed.

**Fix.** The ledger tells which file numbers were dropped and taken again since the earlier position, and the table in such a file is reset, whatever the catalogs say.
The transaction that made the table would not do as a sign, since a table can get its own earlier number back.

**Cost.** Each difference makes one pass over the ledger's files, in memory. It was not measured.

**What remains.** A lake that already has such rows keeps them until the table is rewritten.

**Tests.** `empty_table_inherits_a_dropped_tables_rows.sh` and `dropped_tables_rows_come_back_under_its_oid.sh` in `tests/bugs/history`, which fail at 2422e60.

## Other engines

While the new table was held back, the Iceberg catalog served the dropped one's rows for it, if it had the same name and columns too. Rows that one transaction had moved out of it were then in two tables.

The publisher now notes that a cut shows what a reset table lacks, so the catalog answers 503 until that is written (`publisher/src/ties.rs`).
A first attempt left out the tables that the catalog counts as altered, and failed: this one is among them, though it is equal.

By reading, a table that is replaced so while it is already held back is still missed, since the cut's difference passes it over.

**Test.** `tests/bugs/history/held_back_table_is_served_with_a_dropped_ones_rows.sh`, which fails without this.

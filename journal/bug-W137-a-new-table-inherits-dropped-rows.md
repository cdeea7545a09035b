# W137: after the oids wrapped, a new table inherited a dropped table's rows

Found by independent testing with wrapped oids.

Between two cuts a table was dropped, and a new one took its oid and file number. Analysts got the 5,000 old rows beside the new one, and so did the lake.
A difference took the same oid and file number for the same table, and compared only the blocks that a record had changed.

**Fix.** The ledger tells which file numbers were dropped and taken again since the earlier position, and the table in such a file is reset, whatever the catalogs say.
The transaction that made the table would not do as a sign, since a table can get its own earlier number back.

**Cost.** Each difference makes one pass over the ledger's files, in memory. It was not measured.

**What remains.** A lake that already has such rows keeps them until the table is rewritten. By reading, `identity` in the lake's REST catalog still goes by oid, file number and columns.

**Tests.** `empty_table_inherits_a_dropped_tables_rows.sh` and `dropped_tables_rows_come_back_under_its_oid.sh` in `tests/bugs/history`, which fail at 2422e60.

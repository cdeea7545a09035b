# B250: The words xmin, xmax, cmin, cmax and ctid close the row store to a query on a temporary table

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

`SELECT min(x) AS xmin, max(x) AS xmax, ... FROM work` gets 0A000 if the row store must run it. So does the string `'Cmax'`, and `ctid IN (SELECT min(ctid) FROM lasting ...)` beside a temporary table. Also, `U&"cti\0064"` passes the check, and gives W175's wrong answer still.

**Cause.** 19646ce6. `crates/olap/query/src/row_store/enclosed.rs` searches the text, and not the tree's column references.

**Fix.** The tree's references to columns are searched, and not the text (`prepared/word_xmin_closes_the_row_store`).

**Open** for a bare reference that means a lasting table's column or an alias. Telling which table it means takes PostgreSQL's own analysis.

**Test.** `tests/bugs/prepared/alias_xmin_is_refused_beside_a_temporary_table.sh`. It passes on 0d2f2c1. 2422e60 does not show it.

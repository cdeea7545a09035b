# W193: a name with an escape passes the checks beside a temporary table

**Found by** independent testing of the fixes to temporary tables, as a lead.

**How it showed.** In a subquery on a temporary table that the row store ran, `U&"tableoi\0064"` meant the outer table's. `U&"twi\006e"`, as a type, meant the lasting table that a temporary one hides.

**Cause.** `check_nothing_hidden` (`crates/olap/query/src/row_store/enclosed.rs`) searched the query's text.

**Fix.** It searches the names and strings of the parse tree too, where the parser has undone all escapes (`Query::words`). So does the search for a system column that a grant may cover.

**Test.** `tests/bugs/prepared/escaped_name_passes_beside_a_temporary_table.sh`, which fails at 2fa8cb02.

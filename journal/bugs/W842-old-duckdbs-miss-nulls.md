# W842: DuckDB 1.4.4 and 1.5.0 missed the nulls of an added column or an array

**Found by** independent testing of the fixes for other engines.

**How it showed.** `deleted_at IS NULL` missed the rows that were older than the column, and `tags IS NULL` found no null array.

**Cause.** These releases skip a file whose manifest entry does not count the field's nulls. The specification makes the counts optional, and 1.5.3 on reads such a file.

**Fix.** A release before 1.5.3 is refused a table unless every file has a count for every field. Adding the counts would not do: an `ADD COLUMN` writes no manifest, and readers count a list's elements where we count lists.

**Cost.** Those releases lose each table with an array or an overflow, and one with an added column until its files are written anew. 1.5.1 and 1.5.2 were not tried, and are refused too.

**Test.** `lake/duckdb_finds_no_null_without_a_count.sh`.

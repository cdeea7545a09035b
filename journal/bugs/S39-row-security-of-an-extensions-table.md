# S39: `import` dropped the row security of an extension's table

**Found by** independent testing of L83's fix, with PostGIS.

**How it showed.** Row security had been enabled on `spatial_ref_sys`. The import exited 0, and a role that saw no row at the source saw all in the copy.

**Cause.** No dump has that, and the comparison of members left it out.

**Fix.** It is compared (`members.rs`), so the import fails and names the table. Disable it for the move, and enable it in the copy.

**Test.** `tests/bugs/import/row_security_of_an_extensions_table_is_dropped.sh`, with an extension of its own.

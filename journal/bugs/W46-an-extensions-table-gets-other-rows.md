# W46: `import` gave an extension's table another's rows, or none

**How it showed.** In the check of [S16](S16-a-table-takes-an-extensions-tables-name.md), with a real extension. Two schemas were swapped during the dump, and swapped back. The copy was called equal, and the
extension's table had the other table's row. When the table was truncated and filled again just after the snapshot, it was empty in the copy.

**Cause.** Its name was looked at only before and after the dump. And it is locked only after the snapshot, to which a new file looks empty.

**Fix.** The table must still have the file that it had in the snapshot. A schema that is not locked must still have the same version of its row in the catalog, which any change of its name replaces
(`import/src/extensions.rs`). Otherwise the import fails, and says to try again. This needs no privilege.

**Test.** `operating/importing`: `an_extensions_table_that_is_renamed_and_back_or_truncated_fails_the_import`, which failed before. Both cases by hand now fail so. Undisturbed, the extension came in from a standby too.

**Cost.** A `GRANT` on such a schema before the dump ends fails the import too.

**Checked independently.** Its test was run again. Just after the snapshot, a column's type was changed, and then the table was renamed and another made under its name. Each failed the import, and said to try again.
The extension was `hstore` with a table added by hand. No standby was tried.

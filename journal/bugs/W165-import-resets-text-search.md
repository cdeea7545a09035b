# W165: `import` reset text search

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** After a change to a built-in or an extension's dictionary or configuration, searches found other rows in the copy. A user's function in `pg_catalog` was gone.

**Cause.** No dump has those.

**Fix.** [L83](L83-import-leaves-a-table-behind.md)'s comparison has every dictionary and configuration, and users' objects in the system's schemas. Such a source is refused until it uses a dictionary of its own.

**Test.** `tests/bugs/runbook/import_resets_text_search_unsaid.sh`.

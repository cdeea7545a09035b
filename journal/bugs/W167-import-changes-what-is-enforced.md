# W167: the same write stored other rows after an import

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** The copy took duplicates, cascaded along a disabled foreign key, and filled in a default that a domain had dropped.

**Cause.** No dump has an invalid index that is enforced, the state of a constraint's triggers, or a dropped default.

**Fix.** [L83](L83-import-leaves-a-table-behind.md)'s comparison names each. So a unique index that a failed `REINDEX CONCURRENTLY` left must be dropped first.

**Test.** `tests/bugs/runbook/import_changes_what_is_enforced.sh`.

# W166: `import` attached a half-detached partition again

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** After a cancelled `DETACH PARTITION CONCURRENTLY`, the parent showed that partition's rows only in the copy.

**Cause.** `pg_dump` ignores `inhdetachpending`.

**Fix.** [L83](L83-import-leaves-a-table-behind.md)'s comparison names it.

**Test.** `tests/bugs/runbook/import_attaches_a_half_detached_partition.sh`.

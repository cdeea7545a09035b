# S26: a half-dropped database failed every compaction

**Found by** independent testing of DDL.

**How it showed.** A `DROP DATABASE` was cancelled, and vacuum froze the other databases. `checkpoint --compact` then failed with "a tuple names a transaction that vacuum should have frozen".

**Cause.** PostgreSQL leaves an invalid database out when it forgets transactions. Its tables stayed in the lake, and were imaged.

**Fix.** Once the oldest transaction has passed such a database's `datfrozenxid`, the catalog has it with no tables, as one that is not UTF8. The shared catalogs are read again whenever the oldest transaction moves.

**A first form, dropped by reading,** went by the mark alone. No commit sets that, so one version of the catalog would have had two contents, by when a replica first read it.

**Cost.** One more look at the shared catalogs' changed blocks each time that the oldest transaction moves.

**Test.** `tests/bugs/ddl/half_dropped_database_fails_compaction.sh`, which fails without the fix.

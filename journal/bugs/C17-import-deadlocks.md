# C17: `import` deadlocked with DDL at its source

**How it showed.** An `ALTER TABLE` waited for the snapshot's holder, and the import's reader waited behind it, for ever.

**Cause.** The circle goes through the import, so PostgreSQL cannot see it.

**Fix.** A reader takes its lock with `NOWAIT`, and any other after at most a minute; pg_dump waits 10 s. The import then fails
and lets go.

**Test.** `operating/importing`: `an_import_does_not_keep_the_sources_ddl_waiting_for_ever`.

**Cost.** Such an import has to be run again. The DDL still waits until the import comes to its table, or has read all.

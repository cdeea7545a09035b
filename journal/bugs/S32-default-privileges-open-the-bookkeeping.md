# S32: default privileges open a followed copy's bookkeeping

**Found by** independent testing of `import --follow`, at d792f16.

**How it shows.** An ordinary role read `tidemark_import.origin`. By reading, that has unsalted digests of user mappings' definitions, passwords included.

**Cause.** The source's default privileges apply to `tidemark_import` too.

**Fix.** Every grant on that schema and its tables is revoked as they are made, whoever has it. `import --follow` does the same when it goes on with an earlier release's copy.
Naming the roles would have missed `PUBLIC` and grant options. `pg_read_all_data` still reads them, as it does the user mappings themselves.

**Test.** `tests/bugs/import/default_privileges_open_the_bookkeeping.sh`, which fails on 1669b5b.

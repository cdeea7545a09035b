# C822: a name that is no UTF-8 ended `branch create`

**Found by** independent testing of the operator's tools.

**How it showed.** With a role, database or foreign server whose name had been given in LATIN1, every `branch create` panicked or failed.

**Cause.** The seal fetched its statements and the databases' names as text. PostgreSQL keeps a shared name in the bytes of the database that it came from.

**Fix.** The statements are made and run in the server. A database whose name our client cannot send is renamed while its mappings are dropped. That is safe, since an unfinished branch is discarded.

**Test.** `restore/branch_aborts_on_a_latin1_name`, also in a database without PL/pgSQL.

**Cost.** A prepared transaction in a database with such a name still fails the command, with PostgreSQL's error.

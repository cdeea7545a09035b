# B832: the seal fails on two kinds of database (open)

**Found by** independent testing of the fix for C822.

**How it shows.** `branch create` fails, cleanly, if a database is in `MULE_INTERNAL`, or has a name that is no UTF-8 and a prepared transaction.

**Cause.** Our client speaks only UTF-8, and PostgreSQL refuses to rename a database that has a prepared transaction.

**Not mended.** It takes a client that can send a name's bytes, and ask for `SQL_ASCII`.

**Test.** `restore/branch_fails_on_an_odd_database`, which is expected to fail.

# W65, B82 and B83: what an analytic session kept for too long

Found by independent testing. The tests are in `analytic/settings`.

**W65.** After `ALTER ROLE ... RENAME`, an open session kept the old `current_user`, and `"$user"` found the old schema. After two databases had swapped names, `current_database()` named the other one.
The names were those of the login. Each statement now looks them up by oid, and so does `pg_stat_activity`.

**B82.** asyncpg ends a Parse with a Flush and no Sync. A pause after that counted as idle in a transaction, and the statement's time and timeout ran from the Parse. Only a block can be idle now, and a Flush ends the statement's clock.

**B83.** Ten small differences.

| Difference | Now |
|---|---|
| A cursor computed in the old zone and printed in the new | Refused. PostgreSQL's answer depends on how much its plan had computed. A held cursor is computed by its commit there, and is answered |
| A cursor outlived `ROLLBACK TO` if an older one had had its name | A savepoint remembers its time, not a list of names |
| `DECLARE ...; FETCH` in one message gave 25P01 | It is a block, as in PostgreSQL |
| `datestyle = 'default'` and POSIX zones that we cannot read gave 22023; a malformed `search_path` was accepted | 0A000; 22023 |
| `COPY` took options that PostgreSQL refuses, and converted text in binary | PostgreSQL's checks, with its codes |

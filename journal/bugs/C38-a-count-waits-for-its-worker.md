# C38: a count of definitions waited for a worker that could not count

**How it showed.** The check of [C14](C14-copies-of-an-enum.md). A role renamed 20 of its databases in one open transaction, and another's `CREATE DATABASE` did not end in 15 s.
With `tidemark.all_definitions_limit` in the cluster's configuration, an ordinary role's `CREATE DATABASE` on `rows-at` hung until it was cancelled.

**Cause.** The worker for each locked database waited a second for the lock, one after another. On a standby, such a worker never starts.

**Fix.** The backend tries the database's lock without waiting, and starts no worker if that fails. A read-only transaction does not count its template.

**Test.** `columnar/locked_databases_hold_up_definitions` and `columnar/create_database_hangs_in_the_past`. Both fail without the fix.

**Cost.** A database that is locked for only a moment is also taken to have what it had, until the next count.

**Checked independently.** Ten copies at once of a template of 11 MB, whose locks now keep each other from counting it, did not pass the limit: two were made. After a handover all ten were refused, though two had room.
A transaction that had renamed a database, and a read-only `CREATE DATABASE`, did not hang.

# S26: a half-dropped database let analysts in

**Found by** independent testing of DDL.

**How it showed.** A database was closed by `CONNECTION LIMIT 0`, and its `DROP DATABASE` was cancelled. Analysts could then log in to it.

**Cause.** PostgreSQL marks it by a limit of -2, and every negative limit was read as none.

**Fix.** Such a database allows no connections.

**Test.** `tests/bugs/ddl/half_dropped_database_lets_analysts_in.sh`, which fails at d792f16.

## With no later DDL

**Cause.** The mark is set in place, with no commit, so it was seen only at the next change of a catalog in any database.

**Fix.** When a `DROP DATABASE` that got that far is cancelled or terminated, the shim logs a record which counts as a change of the shared catalogs. For one that dies with its primary, they are read again after each boot.

**Dropped.**

- Counting PostgreSQL's own record. Catalogs' versions are a counter, and replicas of two releases would disagree at every `DROP DATABASE`. Only an upgraded primary writes the new one.
- Logging `postgresql.auto.conf` again, which every release counts. A primary that has set the stored settings aside would erase them.
- Looking at `pg_database`'s pages in every step, which is a request to another shard on the way of each `latest`.

**Beside a prepared transaction.** A boot was noticed by the transactions that it abandons, and an older prepared one holds that mark still. So a boot that finds any writes the shim's record too.
`half_dropped_database_stays_open_beside_a_prepared_transaction.sh` fails at 0d2f2c1.

**While the drop still runs** analysts could log in, for as long as its checkpoint took. The shim now writes its record when the drop first sleeps for that checkpoint, since PostgreSQL has no hook after the mark.
The hook of the drop itself comes before its checks, when the mark is not yet set. Between the mark and that sleep PostgreSQL only discards the database's buffers, and no client has been told anything.
An analyst is refused at once, where PostgreSQL would have it wait and then refuse it. `query/database_lets_analysts_in_while_it_is_dropped` fails at e56d42f9.

**Test.** `tests/bugs/ddl/half_dropped_database_stays_open_until_ddl.sh`. All three of its ways fail at 1669b5b.

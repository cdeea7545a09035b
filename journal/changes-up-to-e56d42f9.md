# Changes from 47bbd8f to e56d42f9

The changelog had these lists until it was cut down to what a user must do.

## Faster

- On 16 cores or more, a machine with a gateway and a primary divides its cores while transactions keep it busy, and runs one backend at a time on each.
  Its pageservers, query nodes and local store then keep to cores of their own.
- Counts and exact sums that are asked repeatedly are kept for each file, so later runs read only what changed. `SET tidemark.keep_totals = off` does without.
  Within one role, short queries go before long ones.
- `latest` fetches a change's cold pages side by side. Dropping a large table, and the first insert into one after a failover, no longer take time by its size.
- TPC-H and TPC-DS take less than half the CPU, and `make bench-suites` compares them with DuckDB. Windows and percentiles are faster too. Distinct counts of integers take up to twice the CPU.
- Under heavy load, bulk writes are paced so that they hold commits up less. A busy safekeeper keeps up to 1.5 GB of spare segments.
- Pageservers merge change layers by key, and read a cold page's changes by range.
- Scattered updates no longer hold a large table back. Other engines then read an older cut, which `tidemark.as-of` dates.
- A vacuum of a large table no longer holds up queries at `latest`.
- `verify` compares a large table in pieces, with progress. It, `restore` and `backup` move up to 256 objects at once. On PostgreSQL 15, vacuum reads scattered pages ahead.
- Serving a page takes less of a pageserver's CPU.
- A new cluster on a slow store is up sooner.

## Slower

These are the price of fixes. Those with no figure have not been measured.

- A safekeeper's two syncs run in a row again. With the other fixes, a commit's median goes from 2.9 to 3.5 ms, its p99 from 11.4 to 13.6 ms, and the median from a commit to an analyst's answer from 23.0 to 24.2 ms
  (the medians of three alternating 120 s runs of `bench --rate 10000 --connections 200 --analysts 100 --bookings 500000`, on 32 cores and a store of 2 to 5 s).
- `cutover` stopped the writers of 384 MB for 9.9 s, and 3.1 s before, in one run each on a busy machine. A followed `TRUNCATE` is applied as a `DELETE`.
- A `UNION ALL` whose order shows is sorted. A data error in a query with a join comes only once the row store has met it too.
- The primary keeps 144 bytes for each file and 4 for each checked block, and checks its reads against them.
- After a start, a safekeeper serves only as much of its log as it has checked.
- Finding the newest changes of rows takes a pass over a pageserver's list of files, which grows with the number of tables.
- A table is written anew in the lake when a numeric with no precision outgrows its digits.
- A safekeeper takes one more checksum of each group that it writes, and of each read of its log.
- With a safekeeper or the store away, an election waits up to 30 s if no waiting primary stayed connected and a gateway is down or new. In two runs that stopped writes for 31 s, and under 1 s before.
  A cluster's start waits for one reading of the bucket. A cluster with one safekeeper waits for the store after that one's reboot.
- A grant of a role, `CREATE OR REPLACE`, `DETACH PARTITION`, `DROP DATABASE`, a reload that changes a setting, and dropping what has grants or what `pg_read_all_data` lets a role read, wait for the query nodes, as `REVOKE` does: 66 s beside a silent one.
- A result in which `CASE`, `AND` or `OR` guards a column of a view or subquery that can fail holds back its first 16 MB. A bad value's error comes up to 5 s later.
- The row store answers for a type with a user's default operator class, a whole row that a user's function or cast might take, and a view with a join's whole row.
- After a query node's clock is set back, DuckDB gets an error for as long as the step was, or until that node is restarted.
- The row store answers binary composites with floats, a limited recursion in a union, and subqueries over very many partitions. It takes up to 23 backends, for 15.
- `restore` and its dry run read all that the newest pages need, but for what a pageserver's directory has. `checkpoint --compact` writes more images. An uploader makes three more requests of an outside store in each round.
- `cutover` reads materialized views and extensions' tables once more while writers wait. `import` computes an index 3 to 11 times if it is no B-tree and calls a user's function, and about 30 times more if that searches text.
- A cancelled request that is not the last of its pipeline runs up to 1 s before it fails.
- All requests wait for a backend that stalls in the last microseconds of its commit, and for a `COMMIT PREPARED` to end. A transaction's message reaches the server's log only once the quorum has its commits, and is left out if the primary ends first.
- `down` makes four or five more requests of the store in a row, and waits 90 s for it. Taking over the uploads is 1 s slower while a primary hangs.
- A query node that is cut off from all pageservers follows no cuts: `available` ends after a minute, and its Iceberg catalog gives 503.
- `import` and `cutover` read an index that cannot be looked up 6 to 10 times. Logins wait 0.2 s longer in a `restart`.
- A new leader asks the safekeepers who may have a lease, and waits up to 0.5 s for one that hangs. An upgrade pauses a leader from before 7f11d97: writers waited 4.4 s, and 2.8 s before, in one run each.

## Changed

- With any one safekeeper's disk rolled back, no commit is lost and no history forks, but for the [known issues](../docs/known-issues.md). A safekeeper is in doubt after a reboot or a rollback until it has caught up,
  and unless a majority is beyond doubt, an election waits for every one. With three, that is when one reboots while another is down. The status names who is awaited.
  Processes that are only killed come back as before.
- Isolation levels on the analytic endpoint follow PostgreSQL's. Under `READ COMMITTED`, the default, each statement reads at its own position.
  `REPEATABLE READ` and `SERIALIZABLE` keep the first, also for several statements in one message. `SERIALIZABLE` waits for a position that no serializable writer spans.
- Other engines get a numeric without a precision, such as a stored `sum()`, as a decimal wherever its values fit, `money` as a decimal, and `char(n)` without padding.
  `ADD COLUMN … DEFAULT` has the table written anew in the lake.
- `ALTER POLICY`, `DROP POLICY`, `ALTER FUNCTION` and a new restrictive policy wait for each query node, as `REVOKE` does. SQL functions and policies count towards `tidemark.definitions_limit`.
- Autovacuum counts every page alike, and visits 160 MB a second, or more beyond 32 cores. Raise `autovacuum_vacuum_cost_limit` for more.
- `verify` fails on damaged WAL in the bucket, and names WAL that is missing.
- `status` warns when vacuum is a billion transactions, or 500 MB of multixacts, behind. Load `deploy/alerts.yml` again for the alerts.
- `--pageserver-disk` defaults to a share of the free disk, and `status` warns when the pages no longer fit.
- `import` fails, naming the index, if a function that is declared immutable would give the copy other entries than the source has.
- A restore that has passed its checks stops the old primaries for good, so one that is interrupted must be run again.
- A primary refuses a build of PostgreSQL that makes file or socket calls which Tidemark does not know.
- `deploy prepare` refuses other safekeepers for a deployment that is not founded yet, and a safekeeper's used name at a new address. `safekeepers replace` checks the address, and `safekeepers remove` of a newcomer undoes its replacement.
- `layout.toml` takes `shards`, for a restore from before a split. A restore in a directory goes on with as many safekeepers as before.
- `restore --to` a time is refused, with two positions to choose from, if an older release's `ALTER SYSTEM` may lie on either side of it.
- After its start, a pageserver expires nothing until a primary has answered. In a total outage, a restarted query node that is empty or missed the last cut answers nothing.
- After a minute's outage, the founding superuser's open analytic sessions are refused too. Connect again with the secret.
- Open analytic sessions follow a reload. `ALTER SYSTEM` stores a partial `DateStyle` with the rest of the stored one.
- A table whose columnar form was found spoiled gets a new Iceberg UUID.
- `cutover` leaves behind a read-only default or `CONNECTION LIMIT 0` of the source's database, and roles that serve only other databases. It names each change of a role.
- With one or two safekeepers, another is added only while the store is up. A gateway that has passed on commits which the leader lacks stops writes until it is restarted.
- After 30 quick wrong passwords, each delays that role's logins from that address by 0.1 s, up to 17 s.
- Every role gets one turn of a query node's after a second's wait. One that has waited 20 s for the row store has the greediest role's oldest query ended with 53000.
- In the past, the row store runs no user's or extension's function for a role that has gained a schema since.
- The row store opens no sockets, and where the kernel has Landlock only installed files, functions' libraries and its own.
- While writes are stopped on a fork, `COMMIT PREPARED`, `ALTER SYSTEM` and all DDL get 25006 too.

## Fixed

- **The primary and the log.** A copy of the session's own database survives a failover, and those that no longer opened open again. A zeroed, short or missing file of the primary no longer destroys rows.
  A safekeeper that lost writes no longer serves a dead primary's records. Two safekeepers mend each other's damaged last group after a loss of power. Misplaced protocol messages no longer crash the primary.
  A sequence's value that `pageinspect` showed is not drawn again. `COMMIT` beside a `DROP TABLE`, and `pg_switch_wal()`, no longer fail with XX000. A GiST index leaves the cache after its build.
  A stray file of the leader's no longer empties a table, and a short one no longer lets a planned stop drop unlogged rows. A leader gives way if it takes no new connections, and a failed write strands no prepared transaction.
  A safekeeper notices a disk that has lost only some of its writes, and rejoins. A disk from a smaller cluster outvotes nobody. Writes stop when a safekeeper, gateway or pageserver returns with commits that the leader lacks.
  The primary has every commit that an analyst has read, and the server's log shows none that is lost. Vacuum finds lost free space after the OIDs wrap.
- **Cancels.** One that waits in the gateway no longer hits a driver's `BEGIN` or `SET`, and reaches a statement that waits for a lock. An analyst's is no longer reported as failed.
  A cancel stops the first pipelined request that does work, a `COPY` or batch behind `BEGIN`, and in a `restart` its own statement. One that waits in the gateway passes no `COMMIT`, and fails no request whose effect lasts.
- **The gateway.** `restart` and `handover` keep sessions that queue, have many statements, or are idle after a pipeline, a failed `COPY` or a statement of up to 1 MB. `DROP DATABASE` sees idle pooled sessions.
  A moved session keeps no withdrawn superuser's power. Direct TLS is taken, and new certificates keep the machines' names. A storm of logins queues, and `status` warns of a gateway that has a primary's old address, and of a waiting primary that reaches no pageserver.
- **Pageservers.** Nodes refuse a connection that is meant for another node, shard or epoch, and a table whose columnar form differs from its rows is written anew.
  A split keeps a moved table's pages until its object has been read back. `checkpoint --compact` fails if the newest pages lack an object that it cannot mend.
  After the OIDs wrap around, a new table no longer inherits a dropped one's rows. `status` names a second process with a pageserver's name.
  Lost change layers are made again from the archived log, and lost shared images and `.vectors` objects from the layers. A cut-off uploader or a slow replica is left. A moved pageserver's old process neither uploads nor expires.
  `checkpoint --compact` erases a deleted row's indexed values. It succeeds only once a lost image's successor is published. A manifest's lists have spares. A sweep keeps the first run of the archived log. A half-dropped database, a row from `pg_surgery` or a load of many partitions no longer keeps tables from the lake.
- **Stops and restores.** `restore` asks the safekeepers that the bucket lists, and not only those in its file. `restore --to` and `--from` go on beside merges, splits and backups.
  `down` no longer succeeds without its upload. An upgrade, or the stop of a slow leader, no longer drops unlogged rows unasked.
  `restore` keeps the end of a surviving safekeeper's WAL, commits that only pageservers have, and those after a manifest that was put back. It takes no log of a prefix's last tenant, and no used bucket for its old backup.
  `up`, `down` and `restore` find safekeepers that were moved elsewhere. A backup from before a restore, a split or new safekeepers can be gone on from, and `restore --to` outlasts the next backup.
  `verify` and dry runs find more of what cannot be restored, and `verify` compares the bucket with the safekeepers. An interrupted `down` leaves no node paused, and a destination that was full takes backups again.
  `restore` goes on from a manifest's spare, and a copy that was interrupted at its end starts. A backup deletes what a failed one left. A bucket that is exchanged under `down`, or twice, gets no log.
  A restore uses no epoch again, names the number of shards, and no longer fails beside a safekeeper that is just ending. One that stalled neither ends the epoch that a second has begun, nor takes its lake back. One beside a fork no longer says that nothing is lost. Unlogged rows can be saved at any step of an upgrade.
- **Moving a database.** `cutover` compares every row before it lets writers in. It brings materialized views, extensions' tables, roles, and the database's settings and grants up to date.
  `import --follow` no longer deletes rows that the source kept, stands in for its synchronous standby, or makes its transactions deadlock. It applies checks against `now()`, slow transactions and long values,
  and stops with the cause where it cannot go on, or the source was put back. A followed copy refuses `nextval`, `setval` and new large objects. A restored cluster has replication slots of its own.
  `import` keeps the time zone and styles of the source's server, and runs checks in that zone. It fails if a definition's constant or an heir's view would change, or its primary is replaced.
  It keeps the order of an heir's columns and the partitions of an enum's hash, and stores `ALTER ROLE ALL SET` and the server's `search_path` for the database. It checks every kind of index, constants in arrays, and extensions' tables.
  `--follow` stops at swapped enum labels, and dumps the source's schema only after a change. `cutover` fails if a sequence, a materialized view or an extension's table is written after it was read.
  `import` keeps extensions' owners, and the grants in `information_schema` and on languages. A killed one no longer finishes later. `--follow` takes a partition's identity from 15 to 18, and a source with event triggers or implicit casts.
  The source's default privileges no longer open a followed copy's bookkeeping: run `import --follow` again to close an existing one's. A URL's password is erased from a command's arguments.
- **Analysts' answers.** `UNION ALL` gives its branches in turn, each in its own order. `EXCEPT ALL`, `INTERSECT ALL` and `NULLIF` keep their collation. A virtual column's value that is too long fails with 22001.
  A user's operator, aggregate or cast on `citext` is not taken for the extension's. Names in `search_path` are cut to 63 bytes. A temporary table stores PostgreSQL's values, or the statement is refused.
  The row store answers what the engine refused to prepare, and decides on an error that PostgreSQL may spare. It has the session's stored settings and `now()`.
  `DISCARD ALL` commits at once, `FETCH` honours a driver's limit on rows, and drivers prepare again after `ADD COLUMN`.
  A lateral union comes with its outer row, and a view's row keeps its fields after one is dropped. A prepared statement no longer reads its literals anew or outlives its result's type.
  `UPDATE` and `DELETE` fall back to the row store, and `CREATE TEMP TABLE AS` takes PostgreSQL's lengths and scales. One role cannot keep the row store from others.
  `transaction_timeout`, `idle_session_timeout`, and binary parameters of ranges, addresses, `money` and composites work. So does `channel_binding=require`.
  A prepared change of a temporary table keeps its literals' time zone, and `tidemark.last_position` is that of the rows which it read. Preparing a named statement keeps the unnamed one.
  A user's function, operator or cast of a whole row, and a user's default operator class, are no longer passed over. A set-returning function keeps its arguments' collation, and a view the names of a join's fields.
  `TABLESAMPLE SYSTEM` draws pages. A running query node follows no other history's cuts.
- **Analysts' rights.** The row store checks `SECURITY DEFINER` functions, those with `SET`, and aggregates like any other. In the past, views, old virtual expressions, altered types and replaced schemas are held to today's rights. So are system columns, and counts of rows.
  In the past, a view's function is refused if its body would call another today. A new leader knows which query nodes hold leases, and a half-dropped database closes at once.
- **Other engines.** A transaction of DuckDB's reads all its tables from one cut, if its clock is right. Numerics are no longer rounded where 38 digits suffice. A parent is not served with half a transaction.
- `make test` installs `shellcheck`. `bench --oltp` honours `sslmode=require`.
- `import` keeps `xml` as it is stored. It fails, naming the column, on another value that its text would change, and names each table whose columns come in another order.
- **Lost data.** `restore` gave up commits that safekeepers held, if its file was from before an earlier restore or a new secret, or if they came back meanwhile.
  `restore --to` a time before `DROP DATABASE` lacked that database. `down` archived nothing if `cluster.toml` had a mistake. On an outside store, a mistaken prefix could
  delete a database, a copy that failed inside a 200 was taken for archived WAL, and deletions could reach an older copy of the bucket, as they could one that was written over a running local store.
  After an interrupted `up`, the next deleted a bucket that had been mounted since.
- **Wrong answers.** Spark missed rows by a UUID or a column's default, and DuckDB read a table whose name differed in case. A float's default reached other engines off by one in its last bit.
  A prepared analytic statement kept a description that was no longer true. A pooled function's variable could change its type. The analytic endpoint combined `DateStyle` and stored settings otherwise than PostgreSQL, kept a prepared statement's first time zone and a renamed role's old name, read a time at login in UTC, and grouped by a deferrable key. `rows-at` left out `ALTER SYSTEM`.
  A view over `unnest` of composites read a neighbouring field after `ALTER TYPE`, and a few rare constructs meant something else in a view.
  A sequence's `last_value` that had been read, or the identity of an unlogged row, could be drawn again
  after a failover. A numeric gained digits when its scale was edited in the catalog. `restore --dry-run` passed backups that could not be restored.
- **Stalls and errors.** Uploads never caught up on a slow link. A full local store deleted nothing. Repeated updates of a vacuumed table used up a query node's memory. A configured password with an `@` kept the cluster from starting. A large `OFFSET` outlived its cancel, and a moving frame of long values took quadratic time. A handover could end a pooled session with 08P01. Prefixes with accents hid the lake,
  and S3's 409 was taken for a rival's write. Spark lacked metadata tables and names with spaces. `safekeepers replace` could take a removed member's name. `down` left processes under a linked directory.
  `verify`, `rows-at` and `import` failed if the founding superuser could not log in. `import` failed on hash partitions by an enum, and on foreign partitions that were out of reach.

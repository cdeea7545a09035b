# W465, W466, B467, W473: maintenance hid rows from a replica's snapshot

**Found by** asking what [W405's fix](W405-a-rebuild-tore-a-snapshot.md) cannot see. It goes by the catalogs' rows for the tables in a plan. Each case needs a snapshot that is older than `tidemark.replica_snapshot_time`.

| Id | After | The replica gave | Why the check missed it |
|---|---|---|---|
| W465 | A `DELETE`, and a BRIN summary of those pages | 230 rows for 1,100 | A summary leaves dead rows out, and changes no catalog |
| W466 | `lo_put`, and `VACUUM FULL pg_largeobject` | The later bytes | Large objects are read with no executor |
| B467 | An update, and `REINDEX` of a table whose only index is its TOAST's | XX001 | So is TOAST |
| W473 | A `DELETE`, and `VACUUM FULL` | 5 rows for 10, from a function in a parallel worker | Workers checked nothing |

**Fix.** For a summary, and for a rewrite or build of a catalog or a TOAST table, the primary logs the conflict that PostgreSQL leaves out (`feedback.c`).
It uses the record of a B-tree's reused page, which names no page and which every release replays. Its horizon heeds the replicas' word, so only slow queries meet it. A worker now checks the queries of its functions.

| Not taken | Why not |
|---|---|
| Checking summaries when a query starts | A running query scans the index again in a nested loop |
| A conflict for every rewrite and build, in place of W405's check | A concurrent build goes by a new snapshot, so its conflict would cancel quick queries too |
| Looking for dead rows first | It reads each range twice, and the vacuum that usually summarises logs conflicts of its own |

**Left.** By reading, `REINDEX CONCURRENTLY` of a TOAST index alone can still give XX001 where 40001 is meant.

**Test.** `replicas/summary_or_rewrite_hides_rows`. Each of its four cases fails at cc54789b.

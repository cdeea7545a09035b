# Read replicas, offload and the engine's shortcuts, checked independently

**Question.** Can the newest mechanisms be made to answer wrongly, through their own ports? The checks ran on a release build of 6db27a22, on PostgreSQL 15.20 and 18.6, on a machine with a load of 100.

## Found

Each has a script with a control. Their fixes came too late to be run in this check.

| Id | What a client got | Cause |
|---|---|---|
| W400 | A stale read at `latest` on a replica, after a refused read was retried from a savepoint | The refused read had taken the block's snapshot |
| W404 | After `pg_dump --jobs` of a replica, 0 of 100 committed rows, in every session. On 18 only | An exported snapshot lacks the running transactions if subtransactions overflow. Its readers set hints that say "aborted" |
| W405 | Half a transaction in a replica's `REPEATABLE READ` block, after `VACUUM FULL`, `CLUSTER` or the build of an index | Those leave dead rows out, and log no conflict |
| W407 | 32 rows for 16 from an index-only scan on a replica | A split moved dead entries off the pinned leaf, so their vacuum met no pin |
| W408 | A prepared statement in a replica's block missed inserts beside `DROP INDEX CONCURRENTLY`, and outlasted a `REVOKE` | With its locks held, it took in no invalidation |
| B406 | 57P03 for all of a replica's readers, for 25 s | The replay waited for a query inside one long `LIKE` |
| W401 | Offload stored other rows for `SELECT at::date AS at … ORDER BY t.at LIMIT 1`. On 15 only | With one table, PostgreSQL prints a column without its table, and that names the output column |
| W402 | Offload stored `public.t` for `concat(tableoid::regclass)`, and the primary `t` | That output goes by the search path |
| W403 | Offload stored other keys for `to_jsonb` of a view's row | The view became a subquery, with its alias's or its former names |

**None of these came from load.** All came from asking what is taken on trust from PostgreSQL: that a stock standby cancels every query that it would mislead, and that a printed query means what its tree does.
Neither holds. The replica's own new part, the skipping of pages, gave no wrong answer.

## Held

| What was tried | Count | Result |
|---|---|---|
| Two replicas under 11 writers and 9 readers, with 8 MB of buffers on 15, and 2 MB and 10 s of retention on 18. Transfers, up to 400 subtransactions, prepared transactions, shared row locks, TOAST, `COPY`, truncation by vacuum, 22 kinds of DDL and maintenance, and seven kinds of index | 43,000 checked reads, through 55 steps: 13 killed replicas, 8 failovers, 6 handovers, 12 killed pageservers or safekeepers, 11 pauses (one missed its process), a split and checkpoints | Each read had every commit that was acknowledged or read before it, and whole transactions. At the end the rows equalled the primary's, and `amcheck` passed |
| A replica beside a log that ends within a transaction, a record of 100 MB, databases copied under one OID, a table that shrinks and grows across 1 GB, and four ways to take a login away | 1 to 4 runs each, on 15 | Right |
| A request that waits on a frozen replica until `REVOKE` has returned | On both | Its session had ended |
| Generated queries on both endpoints: numerics, `CASE`, sums of shifted integers, distinct counts, percentiles and conditions on texts, with nulls, NaN, overflow and collations | 10,506 | 10,148 equal answers. Both failed on the other 358, whose codes were not compared |
| The same through offload, on 15 | 1,466 | No difference |
| Queries that are hard to print, through offload, under eight sets of settings | 75, on both | Only W401 to W403. Under five of the sets nearly all stayed on the primary |
| Offload from pooled sessions, prepared and with parameters, under columns' grants, policies, owners' views and `SET ROLE` | 22, on both | No difference |
| Random sessions around a prepared `'now'` | 241 | 407 equal answers, and 393 refusals |

**Wrong guesses.** `DISCARD PLANS` seemed to keep an old `'now'`, but the analytic endpoint refuses that statement, and the checker had gone on. W407 hid twice: a vacuum does not wait for its log to be saved,
and a backend that has found no visibility map does not look again.

## Left

- The fix of W405 goes by who wrote a table's rows in the catalogs. By reading, `VACUUM FULL t, pg_class, pg_index` freezes those, and so would pass. Before the fix it tore the snapshot too.
- On 18, two readers under load got 57014, "canceling statement while it waits for a page", though nobody had cancelled them. A conflict should give 40001. One directed try gave that.
- Replicas under partitions of the network, restores, and the wraparound of transaction ids or multixacts.
- Scans of GiST, SP-GiST, GIN and hash indexes that stand still across a split and a vacuum, as in W407.
- Offload through crashes, and with stable functions in `RETURNING` or a default, which read by the earlier snapshot.
- The rules of `pg_hba.conf` were only read, and the renewal of certificates was not tried.

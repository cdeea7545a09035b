# Early replies, fresh snapshots and following, checked independently

**The question.** [Early replies](388-a-reply-waits-for-what-it-saw.md) were to stay on by default only if nobody could make one show what a failover then loses.
[Fresh snapshots](400-snapshots-from-a-query-node.md) and [comparing beforehand](412-comparing-beforehand.md) had just landed too. All ran on unchanged programs, as separate processes, at a load of 100 to 300.

**The answer.** No acknowledged commit was lost, no row was shown that a failover took back, and no read was stale. Two early replies did depend on a change that was then lost, and the horizon had two side effects.

## What was found

| Id | What | Cause | On 9a38e50d |
|---|---|---|---|
| W420 | A row's lock, and a free key, showed a `ROLLBACK PREPARED` that no safekeeper had. The transaction came back, and committed | The argument takes an abort for the same as a loss. A prepared transaction's is not | Not run |
| W421 | `INSERT 0 1` showed a committed `setval` that was then lost | Sequences were asked about only for replies with values | Waits |
| B424 | After a `DELETE`, `ADD UNIQUE` or `ATTACH PARTITION` failed on the deleted row, 11 times of 20 | Only `CREATE INDEX` waited for the horizon | 0 of 20 |
| B425 | One database's open writer kept `VACUUM` from removing rows in all others | There is one horizon for the cluster | Removes them |
| W422 | A cutover passed with a differing `regrole`, after the source had renamed the role | A value's text changed with no change of the row or of a seal | Refuses |
| W423 | A cutover passed after a superuser had deleted the copy's row through a passing parent with no columns | No witness fired, and no seal changed | Refuses |

Equal files of a fresh snapshot shared their deleted rows. That was already being mended, and was confirmed: of 400,000 equal rows, deleting one took five, and 100 rows were enough once a cut's file was converted.

## Early replies

To starve the log, a firewall dropped only the leader's connections to the safekeepers, and all new ones. The gateway's roll calls went on.

| Tried | Count | Outcome |
|---|---|---|
| A commit that is held, and a statement whose answer it changes. An answer that comes must be the old one | 61 pairs in four set-ups: 15 and 18, own and pooled backends, both protocols, beside an old transaction with 70 subtransactions, at repeatable read | W421. The pairs had subplans in each place, rules, policies, domains, foreign keys, exclusion constraints, TOAST, partitions and index-only scans |
| 64 clients, while the leader was starved and then killed or deposed, nodes were paused and killed, safekeepers replaced and the cluster restarted | 55 faults, 517,000 answers, 91,000 commits and 401,000 early replies, on 15 and 18 | Every version and absence that was shown is in the final history. No read is older than what anyone had been told. No sequence's value came twice |
| The leader's and the gateway's clocks stand still through a failover, and the supervisor wakes 2 s after its backends | 96 reads by an index | All got an error |

With W420 and W421 mended, their scripts passed on 15 and 18, and so did 57 pairs and another 9 faults under load.
The mending of B425 gives the horizon up and takes it again. It was only read: whatever was pruned meanwhile had committed before the next horizon's position is taken.

## Fresh snapshots

| Tried | Count | Outcome |
|---|---|---|
| Changes of schema and rows after a cut, read by DuckDB, and by pyiceberg as a role, with and without a filter | 38 cases and 152 comparisons, on each of 15 and 18 | Equal, or refused as the manual says |
| Two tables that each transaction changes, read while query nodes, pageservers and the leader were killed or paused, and the lake compacted | 416 readings, 13 faults, 13,000 commits | None was torn or stale, and 4 failed |
| Dropped columns and fields, and an heir's columns, in the files and bounds that a role gets | 6 tables, in two warehouses, before and after a cut | None was there |

## Following

| Tried | Count | Outcome |
|---|---|---|
| Random transactions that each store a digest of 12 tables, which a reader of the copy computes again. Keys that are equal with other texts, second unique indexes, long values, additions, kills and handovers | 7,800 transactions, 26 additions and 7,900 readings, into 15 and 18 | Each was a state of the source's. Two cutovers gave equal copies. One run stopped as documented, at a table that was truncated as it got a column |
| Changes that the stream does not carry: an advanced or remade slot, an altered publication, a rewrite, writes to the copy, a renamed role | 8 | W422 and W423. The cutover refused the others |
| An ordinary role's function in a new partition's check, index, key, domain or generated column | 7 | It never gained a superuser's rights |

## Two fault tests that were changed

Those of C31 and C32 now read the peer's port from the backend's title. Both are as strict as before: no limit, wait or assertion has changed, and the fault still strikes.
C31's session ended, and its row was free after 2 s, in both cases. C32's rows were free after 7 s, where a wrong port would have freed the gateway's at once.
As before, C32 does not itself check that its rules dropped anything.

## Wrong guesses

- The first run of the pairs had no early reply at all, and so proved nothing. One pair's `COMMENT` made every reply wait. A pair that must be early now shows that.
- A reader of the copy twice missed rows that had moved to a new partition. That program was from before the batch locked the parent.
- A new partition's rows seemed to be checked as the superuser. The shim already runs that as the table's owner.

## Leads that were left

- Under load a deposed leader's lease ends before a roll call matters. Stopped clocks were not tried together with a changed roster, or a safekeeper whose disk has gone back.
- Early replies were not tried with several gateways, a gateway on another machine, or a horizon that is given up under load.
- A reader of the copy can deadlock with a batch that makes additions, and with the cutover. It gets an error.
- `import` fails on a `regclass` value that names an index, which the copy does not have yet. It was not tried on an earlier build.
- The import's random transactions had no source of 18, and no table large enough to be compared by its keys.

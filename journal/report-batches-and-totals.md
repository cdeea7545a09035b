# An independent check of batches, totals and pruning

The code of batches, the answered `BEGIN`, totals, bounds from date filters, outlines, unopened segments, the memory table, deferred statement names and the larger caches
was read by someone who wrote none of it. Each but the outlines and the memory table then got a script of its own. Most runs used the authors' builds. Those marked * were repeated on 174f37e7, which has all of it.

## The find

**W293: rows land behind a watermark** (P54, new in a23a7ec4, reverted in 95346f5d). A `BEGIN` that the gateway had answered was `idle` in `pg_stat_activity` while its first statement queued,
yet its `now()` was that of the answer. A copy that takes the oldest `xact_start`, less 50 ms, as its watermark so missed rows with `DEFAULT now()`, and nothing said so.

| `gateway/answered_begin_hides_an_older_now`, with 150 writers and `--pool-size 2` | Rows missed |
|---|--:|
| The author's build, twice | 314 of 11,262; 427 of 14,637 |
| 174f37e7 | 261 of 10,974 |
| The same two builds, with `BEGIN` in the statement's request | 0; 0 |
| e56d42f9 | 0 |
| After the revert | 0 of 11,294 |

Two earlier forms of the script showed nothing: the copier's second query queued until the late rows had come, and older transactions in backends held the watermark down.
Two tries at the default pool size, with 450 and 600 writers, judged no row, probably because the client was too slow. So it was not shown there.

## What held

| Script | What it does | How much |
|---|---|---|
| `gateway/batches_under_faults`* | 100 pooled sessions check each reply against their own settings, statements and `currval`, with lock waits, errors, long replies, pipelines, cancels and timeouts. Backends are ended, paused and killed. There are handovers, restarts, failovers, an upgrade from e56d42f9, and the leader dies with all safekeepers. Then each acknowledged or seen write must be there once, each failed one never, and no other twice | 5 runs, on 15 and 18: 560,000 acknowledged writes, 320,000 requests in batches |
| `gateway/random_conversations_in_a_queue`* | Random protocol messages about prepared statements, in a queue and with cold pages. A backend of the session's own must give the same bytes | 2,400 conversations, on 15 and 18 |
| `query/totals_under_changes`* | Repeated aggregates against the row store, now and in the past, under DDL, enums, TOAST, rewrites, partitions, policies, zones, open transactions, cuts and pageservers' restarts. Some runs add steady writers, two query nodes, and a `reshard` whose outcome was not checked | 6 runs: 14,000 comparisons. No recheck of the node's own differed |
| `query/totals_of_a_table_that_comes_back` | A database is made again under its OID. A table is unlogged or disinherited for a while. Keys are equal but print differently. Its two refreshes of a view failed in their set-up | 11 steps |
| `query/random_date_filters`* | Up to three wrappers and a field, in 13 zones, around changes of the clocks and at infinite and distant dates. Also 51 forms of subquery bounds and extremes | 33,000 equal answers, on 15 and 18 |
| `primary/later_segments_in_every_command` | A table of over 1 GB is grown, cut, prewarmed, copied and handed over | 15 and 18; cutting within the second segment only on 15 |
| `primary/savepoints_while_pages_are_evicted` | Transfers in 400 subtransactions beside shared row locks. No page of the cache was read back, so that path is untried | 12,000 reads, on 15 |

## Differences that were not taken for bugs

- Where one of two conditions fails on an infinite date, the endpoints can differ in whether the statement fails. SQL leaves their order open. It was not compared with e56d42f9.
- On 18 a pooled session gets two `ParameterStatus` messages in another order. One `EXPLAIN` differed, on a table that the script had not yet analysed.
- A read in the past goes by today's policy, as documented. A scan gave the same.
- One sum in the past differed by a few rows. The script's background writer could then delete from the compared table by mistake, which fits the difference. That is not proven.
  With the script mended, 833 reads in the past showed no such difference.

## Changed tests

| Test | Verdict |
|---|---|
| `role_takes_a_dropped_ones_oid` (f87e09b4) | **Stricter for the bug.** It wraps the real counter, has three cases, asks for 42501 and not just for no secret, and guards against refusing too much. All three fail at e56d42f9 and pass at 174f37e7. But the old script still fails there: a superuser's `UPDATE pg_authid SET oid` is not seen. Journal 296 says so, and the known issues do not. A schema has no case |
| `a_repeated_aggregate_reads_only_what_has_changed` | **A little looser, with reason.** Exactly 140 rows became 0, 30, 140 or 170, since upkeep may get there first. A scan still fails it, and it now asks for `totals_moved` |
| `generated_aggregates_stay_exact_under_updates_and_deletes` | As strict: a counter has a new name |
| The gateway's `conversations`, `generated` and `stage`; the planted bugs `fork` and `pool` | As strict. The old cases keep their draws, and batched ones are added |
| The pageserver's model test, and that of chores | As strict, for the new interfaces. The model now reads through outlines too |
| `catalogs_are_read_beside_a_temporary_table` | Only additions |

The script for W293 has two weaknesses. It passes if no row is judged. And a backend that loses its core for 50 ms between reading the clock and showing its transaction would fail it, which no control did.

## Leads that were not followed

- A guest heeds no cancel for its first 10 ms, and an answer from a batch throws one away. So a cancel for a second pipelined request may be lost in that time. Single requests' cancels all arrived.
- `slrus_watch` writes pages. What a full disk does to its process was not tried, nor was a page that is evicted early and needed again.
- Outlines and the memory table without a lock got no test of their own, such as damaged layers or a race with folding.
- Batches on divided cores, with a frozen gateway, or behind a cut network. Totals across a failover, a restore, or a query node that a cut overtakes.
- The Unix socket did not land.

The scripts of these checks are in [a patch](report-batches-and-totals.patch). They have not been linted, and CI does not run them.

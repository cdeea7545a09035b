# The promise check at a6a0212

[PROMISES.md](../tests/promises/PROMISES.md) lists 98 promises and 14 contradictions between documents. `./check` gives a verdict on 47 of them; PROMISES.md
says which others those cover, and which nothing here checks. `./check --self-test` corrupts a history once for each of the 47, and all are caught.
No source code was read, so no cause has a file or a line.

**No acknowledged commit was lost, and neither endpoint gave a wrong or stale answer. Three promises were broken**, one by a silent wrong answer.

## Findings

### 1. W, P39: DuckDB silently loses rows of an Iceberg table. New

- **Promise:** "Outside readers of the Iceberg tables see the same rows" (docs/promises.md). DuckDB is the first reader that README and docs/iceberg.md name.
- **What happens:** a table of 10,000 rows, a large `UPDATE`, a cut, a small `UPDATE`, a cut. DuckDB 1.5.5, attached exactly as docs/iceberg.md says,
  counts **5,563** rows, with no error. The primary, the analytic endpoint and pyiceberg count 10,000. No fault is needed.
- **How likely:** high for anyone who uses DuckDB on a table with updates: an old file with many deletes beside a new one with few is the usual shape.
  It hit 3 of 30 randomly updated tables, all of the largest size (3,000 rows). The check's own tables seldom have that shape: 1 snapshot (2 reads) in 2,021 DuckDB reads.
- **Script:** `duckdb_loses_rows.sh`, 2 of 2.
- **Cause:** a cut writes the deletion vectors of several data files into one Puffin file. In each failing case a large vector (1 to 3 kB) came before a
  small one (52 to 116 bytes), and the rows that DuckDB kept of the second file were those that the *first* vector leaves. Our files are valid: 2,629 manifest entries agreed with their
  Puffin footers. With `SET enable_external_file_cache = false` DuckDB is right, so the slip is DuckDB's. (Its `ScanPuffinFile` seems to take the start of a cached range for the blob.)
- **Fix:** one deletion vector for each Puffin file, at the price of more objects in a cut. Test with DuckDB on tables that have several vectors of very different sizes, and report it upstream.

### 2. P, P42: a bulk update keeps a bystander from `latest`. Known, and worse than documented

- **Promise:** "a bystander with a table of its own must have each commit within 5 s and each `latest` within `max_wait`" (docs/promises.md).
- **What happens:** with `--pageserver-disk 64MB --store-latency 2s..5s`, beside an `UPDATE` of a million rows, the bystander was refused five times in a row: **25 s without `latest`**.
  docs/faults.md knows of one refusal. The whole node falls behind ("this node is at ..., 184903360 bytes of log behind"), not just one table. No answer was wrong.
- **How likely:** whenever a pageserver's disk is smaller than the data in use, and the store is as slow as the brief says.
- **Script:** `bulk_update_stalls_a_bystander.sh`, 2 of 2, at load averages of about 80 and 15. The control, `DISK=16GB`, passed 1 of 1.
- **Fix:** I did not trace it. A step should never wait for the store: leave the table with the cold page behind, and keep the catalogs' and recently changed pages from eviction.

### 3. P, P73: a restore that is killed in its last moments cannot be run again. Minor

- **Promise:** "A restore that is interrupted can be run again" (docs/restore.md).
- **What happens:** the second run fails with "most safekeepers still have their disks, so **nothing is lost**", although commits were given up. `up` then works, and the rows are right.
  The window is about a tenth of a second. It opens before "Restored to" is printed (seed 12); in the script's two runs that line had been printed.
- **Script:** `interrupted_restore_is_refused.sh`, 2 of 2. Two earlier versions of it killed too soon, and passed 4 of 4.
- **Fix:** if the safekeepers' directories are those of a restore that never started, repeat its answer and succeed.

Besides, **P98**: INTERFACE.md has `reshard N` and `up --postgres`. `tidemark --help` and `up --help` have neither.

## Totals

18 clusters, **83 minutes** of load and faults, **839 faults**, 107 large jobs and 90 probes. **4,883,565 acknowledged transactions**, 4,768 of unknown outcome and 208,587 rolled back or refused.
3,929,919 of the acknowledged were checked against a final state; the rest are seed 19's. **783,195 reads** were judged: 671,262 on primaries, **106,676 on query nodes**, 3,177 by pyiceberg,
2,021 by DuckDB, 49 by `rows-at` and 10 of restored clusters. Tenants checked 842,966 answers. The machine's load was 12 to 188 on 32 cores. Most runs averaged 550 to 1,300 commits a second, outages included, and peaked at 1,000 to 2,400.

| | |
|---|---|
| Processes | kill 104, pause 94, empty disk 71, a child killed 39 or paused 19, a whole shard 34, cold start 32, publisher stalled 30, no quorum 23, handover 19, sessions terminated 17, old disk 16, everything killed 14, flipped bits 14, held replies 13, 800 ms pauses 8, safekeeper replaced 5 |
| Network | isolation 38, partial 30, one way 27, loss 22, split 20, black hole 15, resets 13 |
| Store | failing 59, stalled 26 (once for 300 s), slow 26; a disaster and a restore in place 11 |
| Jobs | load 28, update 25, delete and insert 19, `CREATE TABLE AS` 12, subtransactions 12 (three of 3 million), `VACUUM FULL` 11 |
| Probes | `rows-at` 49, `checkpoint --compact` 24, `verify` 11, `restore --to` 6 |
| **Violations** | **P39: 48 (two reads of one snapshot). P42: 5. P73: 4. All others: 0** |

Every run. The check grew meanwhile, so a seed does not give the same plan today.

| Seed | Shape | Minutes | Faults, jobs, probes | Acknowledged | Result |
|--:|---|--:|--:|--:|---|
| 1 | default | 1.0 | 11 | 51,190 | P59, all from three mistakes in the check's own load |
| 2 | 2 shards, 2 query nodes, retention 20 s | 5.1 | 56 | 173,326 | P59, all from one of those (a foreign key) |
| 3 | slow store, small disk and cache | 5.1 | 44 | 200,881 | The same |
| 4 | 3 shards, 2 query nodes, 10 s, small cache, 32 own backends | 6.0 | 68 | 268,615 | held |
| 5 | slow store, small disk, only bulk jobs | 4.0 | 15 | 240,323 | **P42** |
| 6 | disasters, 2 shards | 2.4 | 36 | 104,520 | **P39** (the same two reads were at first also counted under P3). Ended by a refused second restore (P73, or the first had finished: not recorded) |
| 7 | 3 million subtransactions | 2.6 | 4 | 66,276 | held |
| 8 | faults of 35 s, retention 10 s | 6.1 | 29 | 247,485 | held |
| 9 | disasters | 1.7 | 24 | 102,803 | **P73**, which ended it |
| 10 | | | | | The check itself crashed before any fault |
| 11 | the store stalled for 300 s | 5.2 | 2 | 332,944 | held |
| 12 | 5 disasters, retention 10 s | 5.8 | 116 | 322,621 | **P73** twice |
| 13 | 150 a second, 1 disaster; thinned, it is `sample.jsonl.gz` | 4.5 | 75 | 31,057 | held, all 47 exercised |
| 14 | TLS everywhere, 5 safekeepers, small cache | 5.1 | 78 | 233,462 | held |
| 15 | slow store, 2 shards | 8.9 | 7 | 687,966 | held. Few faults: by mistake the check waited for each compaction |
| 16 | retention 5 s, small disk and cache, 1 disaster | 6.4 | 150 | 292,006 | held |
| 17 | slow store, kills beside bulk jobs | 4.5 | 104 | 212,968 | held |
| 18 | 2 shards, 2 query nodes | 5.3 | 132 | 361,476 | held |
| 19 | cold starts, `restore --to` | 3.0 | 85 | 953,646 | **Incomplete**: DuckDB aborted on an injected HTTP 500, and the check then hung. No final state; the rest held. The count includes 7 more minutes without faults |

The mend for that hang (the stop flag) was tested only without a cluster. In 15 of 15 runs no reply that a frozen gateway held outlived a restore. `status` took at most 1.3 s in 1,394 calls.

## Seen, and not counted

- `restore --to` ran four times (seed 19). One succeeded, with the right rows, and one rightly refused a position from before the cluster. Two, under faults, said "the bucket does not reach to there"
  of a position just *below* the status's `archived_lsn`. So that figure may overstate what a restore reaches. The check does not judge those refusals, and I did not follow them up.
- `checkpoint --compact` took 270 s and 246 s under load on the slow store, and ended well.
- Until a new cluster's first cut, the catalog says "there is no database postgres at 0/0".
- 696 filters through DuckDB and pyiceberg, over random schema changes, differed from PostgreSQL in two ways that seem to be those engines' own: pyiceberg's `<>` keeps NULLs, and DuckDB's `<> 0` missed a float NaN.

## Not shown

- The commits that stop for half a minute beside 3 million subtransactions (docs/benchmarks.md) did not recur with about 100 sessions. That was measured with 2,000.
- pyiceberg never met a held-back snapshot, so those are unchecked. So are the brief's scale (40,000 a second; a row at 500 a second for long), several gateways, loss of power, clocks,
  full or hung disks, a safekeeper's old or damaged disk, and lost objects.

# Why 18 is not yet the default

**The problem.** [105](105-two-versions-of-postgresql.md) left 18 with failing, hanging and unrun suites. Each failure could be ours, PostgreSQL's, or the test's.
A looser test would have hidden the first kind, so each got a cause.

| Failure | Cause | Now |
|---|---|---|
| A table has 64 pages, and 45 after a failover | A bulk load extends by many pages and logs only those that it fills. A stock 18.6 and its standby gave 64 and 45 too | The test loads by `INSERT`, and still wants equal sizes. A new one pins 64, 45 and the pages with rows |
| A simple query after an unsynced pipeline ends in `T` | Stock 18.6 sends `T` too, and `I` after a Sync | The test wants exactly that on 18 |
| Two statements with a `LIMIT` over an endless recursion never end on stock | They end once hash and merge joins are off | Off on the reference alone. Each of its answers has a timeout |
| Aggregates with no `ORDER BY` come in another order | 18 sorts the input for a neighbouring aggregate. SQL promises no order | Two statements, each with one right answer |
| `import` names one index fewer as differing | 18 builds an index under an empty path, as the copy does, so it did not differ | Rows are added after the index is built |
| No login is seen to wait | 18 lists it in `pg_stat_activity`, as `starting` | The test knows that state |
| `max_files_per_process = 64` works | 18 starts with it | Another setting that stops it |
| No `rum` | conda-forge has none | GIN on 18. `rum` on 15 |
| `force_parallel_mode`, an error's words | Renamed | By version |
| ICU, intervals, syntax, `COPY`'s code for a bad `NULL` | Ours | Mended |

## What was run, on conda-forge's 18.6

One run each, on a machine with a load of 60 to 150. A test ran again only after a fix.

| Suite | Result |
|---|---|
| PostgreSQL's regression suite, through the gateway (`make test-postgres-suites`) | 216 of 231. [The other 15](../tests/postgres-suites.txt) differ: 14 by what Tidemark refuses, and one because PL/pgSQL is loaded from the start |
| Its isolation suite | 122 of 122. Then a handover, and `pg_amcheck --heapallindexed` found nothing in either database |
| The regression suite's queries on both endpoints (`make test-regress`) | 17,884 from 228 scripts: 9,390 alike, 8,416 refused, 49 excused, **29 different**. The last three scripts were lost, by deleting the running program |
| `chaos run --jobs --seed 1801 --rate 1500` | Two clusters, 321 s of load, 63 faults, no violation. **That is not the 30 minutes that were wanted** |

Of the 29, [16 are mended or refused](bugs/W77-inputs-read-as-15-reads-them.md), though that suite was not run again. The other 13 are errors, not rows, and remain:

- Seven follow a `SET` of a custom setting that only the analytic endpoint accepts. Each later catalog query then fails with PostgreSQL's complaint.
- Three call `pg_walfile_name_offset`, which fails as on a standby.
- Three are errors that SQL/JSON's grammar raises. The parser's library drops their codes, so they get 42601.

**A wrong guess:** that generated queries and edge values would find what had changed. They passed while `width_bucket` and casts of a JSON null were wrong.
PostgreSQL's own tests found more in ten minutes, since each change of behaviour comes with a query there. Run `make test-regress` first for any new version.

Our own suites passed whole, or did once the tests above were mended: `analytic`, `bucket`, `command`, `differential`, `exactness`, `gateway`, `images`, `large_log`, `operating`, `refusals` and `sql`.
The mended test of `analytic` and the two of `failover` were not run again. `pageservers` and `chaos` have still not run whole on 18.

## The switch, and why it was reverted

Commit 2f618e4 made 18 the default. The first CI on it, at a load above 400, failed a test that had passed at 100: an ordinary `UPDATE` got `new multixact has more than one updating member`.
That is PostgreSQL's own race with an aborting updater. Its commit 94d53e9ec69 names this very error, and is in 18.7 and not in 18.6. The 15 branch has the fix too.
conda-forge has nothing newer than 18.6. Letting the workload forgive XX000 would hide our own bugs, and a default should not fail users' updates. So the commit is reverted.
**Apply it again once 18.7 can be installed.**

With it, CI runs all on 18, and `make test-15` beside that, in 16 of the queue's places: the differential tests, boot, the gate, the pool, `rum` and one import.
By the recorded times that is about 4% more CPU. Running everything twice would not fit in 20 minutes.

## What is left

1. The rest of the 30 minutes of faults. [239](239-the-job-and-faults-on-18.md) has twelve more, and Kestrel's job on both versions.
2. Any build but conda-forge's 18.6, and a source of 16 or 17 for `import`. None was at hand.
3. SQL/JSON's syntax, `array_sort`, `casefold`, `min` of rows and the like are refused. The analytic endpoint still answers `SHOW lc_collate`, which 16 removed.
4. Four scripts under `tests/bugs` pin 15, for its stock server, headers or `rum`. The others have not all been run on 18.

# Two versions of PostgreSQL

**Decided.** One `tidemark` runs 15 and 18. A cluster's version is fixed when it is made ([106](106-the-version-is-in-the-clusters-id.md)).
15 stays the default [until 18 passes everything](109-why-18-is-not-yet-the-default.md). [The manual](../docs/migrating.md#postgresql-15-and-18) has what 18 refuses.

Running only 18 would have been less code, and would have stranded every existing cluster. The cost of both is small:

- **Bytes** differ by one table, `pgformat::Formats`, which a test holds against each version's headers. Catalogs' columns are read by name.
  Bindings generated at build time were the other way. They would have made every crate's build depend on both installations.
- **The shim** is compiled once for each version, and [fails closed](107-the-shim-fails-closed.md).
- **Answers** that changed ask the session's version, and what is new [is refused](108-answers-that-changed-in-18.md).

Redo needed one new record, which prunes and freezes. 18.7 logs no image for a hash bucket's unchanged page, which would have stopped ingest; that was found by reading.

## What passed on 18 at first

One run each, with `TIDEMARK_POSTGRES=18` and conda-forge's 18.6, on a machine under heavy load. A test was run again only after a fix, or to learn why it failed.

| Suite | Passed | The others |
|---|---|---|
| Redo against page images and stock recovery | All | GiST's deletions are held against the images only: stock 18.6 fails its own check |
| `postgres_18`, `boot`, `gate`, `failover_state`, `eviction`, `stock_recovery` | All | |
| `gateway` | 99 of 101 | One counts logins in `pg_stat_activity`, which 18 now shows. One sees a pipeline's transaction as open; not yet compared with stock 18 |
| `failover` | 43 of 45 | One sets `force_parallel_mode`, which is renamed. In one a table is smaller after a failover: 18 extends by many pages, and does not log the empty ones |
| `cache` | 10 of 12 | One needs `rum`. One damaged a page that was still pinned, and the primary ended, as it must; the test allows 5 MB of those, and passed when run alone |
| `refusals` | 11 of 12 | It expects `max_files_per_process = 64` to keep PostgreSQL from working, and 18 works |
| `operating`, without `importing` | 40 of 42 | `force_parallel_mode`, and an error's new wording |
| `analytic`, with `verify` and `bench` | 117 of 119 | Both meet refusals: arrays of intervals, and one query of `corners.sql` |
| `exactness`, with other engines | 53 of 57 | All four meet nested intervals, which hides the rest of them. They are the tests of every type's values |
| `chaos` | 5 of 20, with `every_kind_of_fault_alone` and `faults_at_random` | Stopped for lack of time; none failed |
| `pageservers` | 31 of 55 | Likewise |
| `differential` | 10 of 13 | See below |

Of 3,000 generated queries none was answered differently, but 539 were refused, 521 of them for conda-forge's ICU. That is above the test's limit.
The edge values differ only where 18.6 has a bug in `right`. Of the scripts' statements, eight are refused (ICU, new syntax), and one has aggregates with no `ORDER BY`
in another order. Stock 18 never ends two, which put a `LIMIT` over an endless recursion. They were cancelled by hand, so `differential` and `sql` hang on 18.

[109](109-why-18-is-not-yet-the-default.md) has the cause of each, and what is left.

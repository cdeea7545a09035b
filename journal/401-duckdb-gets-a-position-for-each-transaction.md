# DuckDB gets one fresh position for each transaction

**Problem.** DuckDB loads each table by itself, and no request names its statement ([W115](bugs/W115-duckdb-reads-two-cuts.md)). With cuts, the node listed those that it had served, by time.
A [fresh snapshot](400-snapshots-from-a-query-node.md) has no such history: each request would have another position.

| Option | Result |
|---|---|
| A fresh snapshot for each load, in a proxy | 15 of 15 reads of two tables mixed positions |
| Bind a position at each load, for the times up to a margin ahead | Not built. Every read waits for the margin, which is also all that a clock may be ahead. A clock that is behind reads old rows |
| A snapshot for each 100 ms of the minute before and after, bound when it is first fetched, in the proxy | 30 of 30 whole and fresh, with clocks up to 30 s apart. At 90 s they mixed |
| **The same, with failing ends, closed spans, and spans that grow with age** | Chosen (`lake/src/rest/ticks.rs`) |

The node waits for a span's length before it binds it. That alone makes a read fresh, on any clock. Spans are 50 ms for the last 20 s, 2 s up to two minutes, and 10 s up to ten, about 520 in all.
So a transaction that first reads long after its `BEGIN` still works, and pays with a longer wait. An idle read of three tables takes 0.10 s, of which 0.05 s is the wait.

**Time travel would have been wrong.** `AT (TIMESTAMP => …)` looks in the same log as a transaction's start does, so it would have bound a past span to the present.
DuckDB's source shows one difference: for `AT`, it refuses a snapshot whose own time is after the transaction's start. So each such snapshot is dated in the year 9999, and only the log has its span.
The same lets a pinned snapshot count from ten minutes back, so `@now` and `@cut` now work with a clock that is behind.

**Wrong guesses.**

- The table's `metadata-log` looked like a cleaner hook, with a whole metadata file for each span. DuckDB 1.5.5 fetches that file, but a scan takes only the schema's id from it.
- Spans were to be coarse after a second. But two tables of one statement are loaded before either list is fetched, and their logs must then agree on the span. Fine spans for 20 s make a disagreement rare, and it is an error.
- DuckDB 1.4.4 reads the current snapshot, whatever the time, and failed on every table. So versions before 1.5 get cuts, as other engines do. They can use `@now`.

**The schema comes first.** It is in the answer, and the position is bound later. So the list's path has a fingerprint of the table's name and schema, and fails if the table differs at that position.

**What went.** The node's memory of 64 served cuts, and the second that `checkpoint` waited for DuckDB. A DuckDB that attaches after a clock was set back is no longer refused, and a node's clock that is ahead no longer makes it read old rows.

**Cost.** An `ATTACH` is good on one node only. While the node cannot tell the latest position, DuckDB gets an error, where it got the last cut. `DATABASE@cut` is for that.

**Tests.** The scripts of W115, W181, W187 and W192 pass unchanged. `one_cut.py` expected a transaction not to have a commit whose cut was still being published, and now expects that it has.

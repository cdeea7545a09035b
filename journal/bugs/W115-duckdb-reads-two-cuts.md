# W115: one statement of DuckDB's read two cuts

**Found by** independent testing of the admitted wrong answers, and of what Tidemark assumes of other programs.

**How it showed.** Each transaction wrote two tables, and one statement summed both: 1101 and 1757. Or a read failed with `no-time-travel-here`, though it asked for no past.

**Cause.** DuckDB 1.5.5 loads each table by itself, and reads the snapshot that the table's log has for the start of its transaction. The log had one snapshot, dated by when its cut *began*.
A statement that started while a cut was being written got the old cut for one table, and accepted the new one for the next. If the cut began after the statement, DuckDB found only the snapshot that stands for the past.

**Fix.** Each query node remembers the cuts that it has served, and the catalog gives DuckDB the table's snapshot in each (`lake/src/rest/served.rs`, `iceberg/history.rs`).
A cut counts from 1 ms after the last request that got an earlier one, and not from before its stamp. So all answers agree on the cut of any time that a transaction can have begun at.

The list is made by looking the *name* up in each cut, and ends where the table or its schema differs. DuckDB reads an old snapshot by the newest schema, and a swap of two names changes no snapshot at all.
Both now give the error.

**Weighed, and not built.**

- Dating a cut by when the node first serves it, as the report suggested. A statement that begins after `tidemark checkpoint` is itself that first request, so it would get the cut before.
- One cut for each HTTP connection, which would need no clock. DuckDB keeps its connection across statements, as a proxy showed.
- A margin for a client's clock that is ahead. Reads would then miss a checkpoint for as long.

**The rest.** A DuckDB whose clock was ahead of the node's could still take the new cut for its second table. [That is mended too](#duckdb-with-any-clock).
Spark and pyiceberg ask for no time, and a request does not name its statement. Spark also keeps tables in a cache of its own, which the catalog cannot see.
The only default that would be right for them is one cut for the whole session, which would never show a new row.

A proxy recorded every header of DuckDB 1.5.5's and pyiceberg 0.12's requests. None has a time. One statement on two tables, and two statements on one each, send the same bytes on the same connection.
So the catalog can learn neither a client's clock nor where a statement ends. Keeping a cut for a connection that is busy would miss a checkpoint between two statements.

**Cost.** While the catalog is in use, a query node keeps up to 64 cuts of the last ten minutes in memory. They share the tables that have not changed. DuckDB's load of a table goes through all of them.
A transaction older than that can no longer begin to read a table that has not changed. Neither was measured.

**Test.** `exactness outside::a_transaction_of_duckdbs_reads_one_cut`. Its script failed on 2422e60, with a credit that had no debit.

## The test that failed once had another cause

`outside::a_long_rows_other_values` found its two tables at different positions after a checkpoint, on a busy machine. That looked like this bug, but the transcoder was held, so both came from one cut.

A checkpoint waits until every table has reached *its* position. A table that takes over 10 s gets there while later cuts have moved the others on, and is served as held back, as the manual says.
With one table held for 25 s on 2422e60, `checkpoint` returned 0/200C060 with `wide` at that position and `narrow` at 0/200C458.
So the test's set-up assumed more than is promised. It now holds the transcoder at a cut that holds no table back. Its checks are unchanged.

## Why no default can mend Spark and pyiceberg

**Spark.** A proxy gave it `cache-enabled=false` and an expiry of 0 among the catalog's overrides, which are meant to win over a client's settings. Spark 3.5.7 with Iceberg 1.10.2 ignored both.
For a statement on `debit` and `credit` it sent one request, for `credit`, and answered 1 and 2.

That request is also what it sends for a statement on `credit` alone. pyiceberg's is the same, whether or not the program still holds `debit`. There are three answers to it:

| Answer | One statement on both | A later statement on `credit` alone |
|---|---|---|
| The new cut | Half a transaction | Right |
| The cut that this client got for `debit` | Right | Misses a checkpoint, and no session ever sees a new row |
| An error | Allowed | Fails, in any session that is older than one cut |

Naming the session, by the prefix that the catalog hands out, would allow the last two, and would not tell the columns apart.
Moving a session on when it asks for a table a second time is worse than today: a join of a new table and a known one would then mix cuts every time.

**DuckDB with a clock that is ahead.** A first version was built, and not kept. Each answer had a failing snapshot for all times from 100 ms after its request, and a new cut counted only from 100 ms after the last request for the old.
That is exact for any clock. It was tried with DuckDB's clock moved, and with another client loading tables meanwhile:

| DuckDB's clock | | Without | With |
|---|---|---|---|
| 1 s or 30 s ahead | A transaction across a cut | Half a transaction | An error |
| 1 s or 30 s ahead | Plain reads | All right | All fail |
| Right | A read just after `checkpoint` | 10 of 10 right | 6 of 10 have the cut before |

The last could be mended by having `checkpoint` wait for the margin. The second cannot: any margin shuts out the clocks beyond it, and is added to the age of every read.

So `tests/regress/lake/other_engines_mix_cuts.sh`, which uses the default warehouse, is expected to fail. `ENGINE=spark` runs it on Spark. [The warehouse `DATABASE@now`](../256-one-position-for-any-engine.md) is the remedy.

## DuckDB with any clock

An error for a clock that is far off is better than half a transaction, so that rule is now in, with a margin of 1 s. Such a client can use `@now`.

- **Only DuckDB's loads of a table start the margin.** Other clients choose by no time.
- **`checkpoint` asks each query node** to answer once the margin of its last such load is over, and waits the whole second for one that does not. A plain sleep would have cost every checkpoint a second.
- **The node saves the times that it has given out**, before it answers, and half a second ahead, so at most twice a second. A new process has no cut for those times.
  One upper bound would be simpler, but a clock that was a year ahead for a moment would then shut DuckDB out for a year.

**Cost.** While DuckDB reads, a cut reaches it up to a second later. In that second a table that is new or altered in that cut fails. Beside a writer and ten cuts, 353 of 353 statements on two tables were whole. A restart no longer ends the errors after a clock was set back.

`duckdb_mixes_cuts_if_the_node_forgets_the_step.sh` passes as it was. `duckdb_whose_clock_is_ahead_mixes_cuts.sh` took any error for a failed set-up, and now accepts the one that names the clock, from the client that is ahead.

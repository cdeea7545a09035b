# The warehouse `DATABASE@now` gives any engine one position

**Problem.** Spark and pyiceberg load each table by itself, and no request says which statement it is for. So two tables can come from two cuts ([W115](bugs/W115-duckdb-reads-two-cuts.md)).
They do that on plain Iceberg tables too: on two that change in one step, Spark answered 5 and 6 in one statement, and pyiceberg 4 and 5. No default can be both whole and fresh, so the user chooses.

| Option | Result |
|---|---|
| A fresh snapshot for each load, in a proxy before the catalog | Worse: 15 of 15 reads mixed positions |
| Pin the default warehouse | A session would never see a new row |
| A pin in the node's memory | Not built. It needs an expiry of its own, and ends with a restart or at another node |
| **A cut's stamp in the prefix that `/v1/config` hands out** | Chosen. Every client sends that prefix back, and the bucket's head says what it means |

**How it gets fresh.** Connecting reads the committed position, asks for a checkpoint unless the newest cut has it, and returns once the node hears of such a cut.
So it costs a cut, and takes as long: beside a writer, in a debug build on a busy machine, 0.13 to 0.31 s in nine tries, and 10 to 21 s in three with the store at 2 to 5 s. Each had the last commit, in both tables.
Snapshots made from the query node's tail took 0.4 to 0.7 s in that proxy. They can replace `Pin::now` and `Pin::open`, which alone know that a pin is a cut.

**One position, strictly.** The default warehouse serves a held-back table at an earlier position if that shows no half transaction. A pin does not: it tries three cuts for one that holds nothing back, and then refuses those tables.

**Expiry.** A pin is looked up by its exact stamp, so it finds its cut or nothing. The head lists a cut for a while after its files may go, so an old pin is also checked against the pageservers' oldest position. Each use holds the cut for a minute.

**A wrong guess.** DuckDB seemed to go by its clock only if `last-updated-ms` is after its transaction began, so a pin's answer had 0 there. A DuckDB 120 s behind failed all the same: it always looks its start up in the log.
Dating the snapshot earlier would answer `AT (TIMESTAMP => …)` with later rows. So such a DuckDB gets an error until its clock reaches the cut's time.

**Since then** `@now` is [a position that the query node serves](400-snapshots-from-a-query-node.md), and a pinned cut is `DATABASE@cut`, which asks for no checkpoint.

**Tests.** `tests/regress/lake/warehouse_at_now_*.sh`, with DuckDB and pyiceberg. The first also passed with `ENGINE=spark`.

# A tail that outlives its cut

## The problem

A query reads a cut plus all that has changed since. The changes arrive as differences, tens of them a
second, and with the store at 2 to 5 s a request a cut is many seconds old when it appears. If the
transcoder stops, it is minutes old. Three things must hold: a query's cost must not grow with the number
of steps; a query must keep what it reads while the node moves on; and moving to a newer cut must not stop
the steps, although the cut's position is almost never one of the node's own.

## Options

Only the chosen one was built, so the others have arguments and no figures.

**Keep each step as it came, and mask at scan time.** A step is then free, but after five minutes every
query would look through thousands of batches, each against the ended addresses of all later ones.

**At each cut, read the tail again from that cut.** Plainly right, and simple. But every query node would
make the pageservers compare all pages that changed in the cut's whole age, once more, for every cut.

**Keep begin and end positions for every version**, so that one structure answers at any position. Steps
hide versions that were born and died inside them, so it could still answer only at its own steps, and a
row that is updated 500 times a second would keep a version for each step.

**Keep only what is true now, with enough to cut it at any step** (chosen). A live row has the step of
its birth, and an ended address has the last step in which it ended. Moving to a cut needs one short
difference, from the cut to the next step, and two filters (`crates/olap/query/README.md`). Pieces are merged
like a binary counter up to 65,536 rows, and dead rows are masked when a step arrives, not when a query does.

## Figures

All from the development build, on 32 cores with a load average of 80 to 95 from other work.

- 20,000 steps of one new row and one hot row leave at most 20 batches and 16 ended addresses.
- 20 million rows in one `COPY`, with the transcoder held and 256 MB for tails: the first `latest` waited
  8.0 s. The tail had 255 MB in memory and 755 MB mapped from disk, and the process 285 MB of its own.
  `count`, `sum` and `max` of a text over it took 0.30 s, against 0.82 s for the first read from Parquet.
  `verify` took 22 s from the tail and 35 s from the files.
- `make test-freshness`: 113,557 commits, each read at once from another connection, with two failovers, each
  safekeeper paused in turn and a pageserver paused. None was stale. The mean wait was 30 ms, faults included.
- Kestrel's job for 170 s at a load average of 120 to 150, where the writers made only 4,500 of 10,000 a second,
  with the transcoder held for the last two minutes: the freshness wait was 35 ms at p50 and 154 ms at p99. The
  tail reached 407,000 rows in 53 MB. Reading and applying a step took about 10 ms before the hold and 11 during it.

## What it costs

A position that is not the newest step needs a difference of its own. It starts from one of eight snapshots
of the last seconds, or from a cut, and covers only the tables that the statement names. A step is whole
or not at all, so one huge transaction delays `latest` for every table.

## What went wrong

`statement_timeout` and cancel did not stop a join of a small table with itself four times. DataFusion
gives up its thread after reading a number of batches from a *table*, and that query read four. The node
now counts the batches that joins give as well.

The protocol is our own code, about 500 lines, and not the `pgwire` crate. This was a judgement, not a
measurement: transactions, portals and cancellation had to be ours anyway, and the codec is the part that
must never panic on a stranger's bytes.

# Foreseeing a large commit

## The problem

Once tables move by themselves (journal 74), a large transaction delays only its own table. But that may be `booking`.
Its pages were read twice: while it ran, to find that nothing on them was visible yet, and all at once at its commit. The
second reading is in proportion to the transaction, and analysts wait for all of it.

## Options

Only the last was built.

- **Read faster.** It is parallel already. Any rate is too slow for some transaction, and for some machine.
- **Answer from the pages meanwhile.** Each query would then do the same reading by itself.
- **Send every uncommitted row, marked with its transaction**, and let the query node judge visibility. Small transactions
  would be sent even if they abort, cuts could not be a starting point without their open rows, and the query node
  would need commit status.
- **A second tail in which all open transactions have committed.** It is the same algorithm twice, but that tail cannot move
  to a newer cut, so it grows with all other traffic for as long as the transaction runs.
- **Keep decoded pages on the pageserver until the commit.** A page that changes again is decoded again, which is
  quadratic for an update in index order, and the rows still have to cross the network afterwards.
- **Send what one large transaction's commit would do, as it comes.** The same comparison of pages is made with that
  transaction assumed committed. The query node keeps the result as a tail of its own, and appends it at the commit
  without copying a value.

It is only ever a short cut. The cursor says on which blocks the reader knows the commit's effect, every other block is
read as before, and on any doubt (an error, no room, a change of columns) it is all dropped.

## What it costs, and what it does not cover

- While the transaction runs, its table's changed blocks are compared twice. Its rows take room on every query node even
  if it aborts.
- A table that the transaction has made or rewritten is not in the catalog yet, so `CREATE TABLE AS` and `VACUUM FULL` are
  read after their commits. Foreseeing them would take a catalog as that transaction sees it, half-made as it may be.
- A transaction is one id. One that is spread over many small subtransactions is read after its commit.

In single runs on a quiet machine ([benchmarks](runs-of-the-benchmarks.md#large-jobs-beside-kestrels)), a table was read 0.01 and 0.03 s after a
foreseen load of 20 million rows, and 0.26 and 0.27 s after updates of 5 million. After a `CREATE TABLE AS` of the same 20 million, which is
not foreseen, it took 3.2 s, and after a `VACUUM FULL` 4.4 s.

## Wrong guesses

- That two foreseen transactions cannot touch one row. Two subtransactions of one transaction can: the first adds a row and
  the second ends it, and neither's effect, taken alone, says so. Blocks that both have are now read again.
- That a row which the transaction adds and then deletes could be noted as ended. A failed upsert's slot can be given to
  another's row while the transaction is still open, and the note would have hidden that row.

Both were found by thinking, before any test. Seven faults were then put in, one at a time. The random test caught three.
Three more got cases of their own, and fail them. The seventh, a bridge that ends inside a leap, survived every run on a
cluster, because leaps there are too quick to span a step. It has a unit test.

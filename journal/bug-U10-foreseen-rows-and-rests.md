# U10: foreseen rows kept their room, and a table its rest

## Foreseen rows of a lost transaction

**How it showed.** A large transaction is lost in a failover while an older one is prepared. Its foreseen rows stayed on each query node until a later boot, and another
table that needed their room was refused at `latest`.

**Cause.** A boot gives up only the transactions before the oldest prepared one. But one that is prepared, or just stays open, kept its room in the same way.

**Fix.** When committed rows find no room, the node gives up all that it has foreseen. Those rows are read at their commit, if that comes.
Making the commit status exact would have mended the lost one alone, and is a new format of every snapshot.

**Test.** `analytic/large_transactions`: `foreseen_rows_give_way_to_committed_ones`.

**Cost.** After such a shortage, queries on a table wait at the commit of a large transaction that was open. A leap is tried again by itself; a statement at an old position that
meets the shortage fails once. Until there is one, the lost rows stay, within the bounds of tails.

**Checked independently.** On a node with 12 MB for tails, six writers ran 289 transactions on three tables for 100 s, with savepoints, aborts, prepared transactions and four
failovers, and room ran out again and again. Of 673 answers at `latest` and `available`, each distinct one was read again at its position by a node with room, and 12 by `rows-at`. None differed, nor in a second run with 25 MB.
The test's later edit compares the commit from the tail, which is stricter, but had dropped the comparison after a cut. That is back.

## The publisher's rest

**How it showed.** From reading. A table's rest grows fourfold with each death of the publisher, up to an hour. That count was forgotten only when no table at all was held
back, and a checkpoint passed over a resting table even if it had been mended.

**Fix.** A table's count is forgotten once a cut has it level. A checkpoint that needs a new cut ends all rests, once: the publisher that follows a death does not do so for the same checkpoint.

**Test.** `analytic/isolation`: `a_checkpoint_ends_the_rest_of_a_table_that_was_blamed_for_deaths`. The count has no test of its own.

**Cost.** A table that does end the publisher costs each such checkpoint one restart of it.

**Checked independently.** By reading: the checkpoint did not wait for that try, and made none if an ordinary cut came first. [B25](bug-B25-checkpoint-succeeds-without-a-table.md) mends both, and has not been checked by another.

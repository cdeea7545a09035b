# W121: a held-back parent had half a transaction

**Found by** independent testing of the way from pages to columns.

**How it showed.** One transaction put a row into each of two partitions, and a cut at P held the first back. That row was deleted, and then the second partition was slow.
The parent was served as of P, with one of the two rows.

**Cause.** A member counted as being at P if its files were no newer than the cut at P. But that cut had held it back. Its next difference leapt over P and came out empty, so its files stayed.

**Fix.** A member must also have stopped at P: the cut at P or the new one has it there, or its files were written for the cut at P (`lake/src/publisher/family.rs`). Otherwise the parent stays at its last whole cut, or is refused.

The report suggested that the cut at P must have held no member back. A slow partition whose job was for P is held back by that very cut, so by reading, a busy parent would never have moved again ([B3](B3-busy-parent-is-never-published.md)).

**Cost.** In this case the parent is older, or answers 503, until its partitions meet again.

**Test.** `tests/bugs/lake/held_back_parent_has_half_a_transaction.sh`, which fails on 2422e60.

# B168: one role's row fails every `checkpoint`

**Found by** independent testing of the admitted wrong answers.

**How it shows.** A role without grants stores 1.234 in a `numeric(5, 2)` of its own, through a column definition list. `checkpoint` and `verify` then fail with its table's name, after all else is done.

**Cause.** Such a column is a `Decimal128` from the page to the scan, with no place for another number. So the table cannot be published, and [a checkpoint must say so](B25-checkpoint-succeeds-without-a-table.md).

**Open.** No fix was tried. Two were weighed:

- Storing it as an overflow. Only values of variable length can be withheld. A marker in a decimal would have to be known to every bound, total and kernel, and one that missed it would give a wrong sum. A row that is too large would still fail the checkpoint.
- Letting `checkpoint` succeed. That undoes B25.

**Test.** `tests/bugs/answers/one_unrounded_number_fails_every_checkpoint.sh`, expected to fail.

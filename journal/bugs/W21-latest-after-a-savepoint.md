# W21: `latest` at an old position after `ROLLBACK TO`

**How it showed.** `BEGIN; SAVEPOINT s; SET LOCAL tidemark.read_at = old; SELECT …; ROLLBACK TO s; SELECT …` said `latest`, and lacked a commit from before `BEGIN`.

**Cause.** A block's first query fixes its position, and `SET` may not change `read_at` after that. `ROLLBACK TO` put the settings back without that check.

**Fix.** It makes the same check, and fails with 25001 if it would change `read_at` in a block that has read. Dropping the position instead would let one block read two.
Refusing every `SET` of it inside a savepoint would break drivers that put a savepoint before each statement.

**Test.** `analytic/positions`: `a_savepoint_does_not_bring_latest_back_at_an_old_position`.

**Cost.** Such a block must be rolled back whole.

**Checked independently.** Random sessions mixed savepoints, errors, `SET`, `SET LOCAL`, `set_config`, resets, chained commits and several statements in one message, beside a writer.
Each of 1,392 reads was what `SHOW tidemark.read_at` said, and each block read one position. On a6a0212, 3 of 2,085 were not.

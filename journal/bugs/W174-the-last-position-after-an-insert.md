# W174: `tidemark.last_position` is later than the rows that an `INSERT` into a temporary table has read

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** Beside writers, `INSERT INTO work SELECT … FROM booking` copies 194 rows, and the position that is then shown has 198. A job that keeps it as its watermark misses those commits for good. It takes a key on the table, or a query that the row store answers.

**Cause.** The node runs queries of its own after the statement, and each takes a new position and sets `last_read` (`plan` in `query/src/session/queries.rs`): the check for duplicates in `keep` (`changes.rs`), and the conversion of staged rows in `add_rows` and `edit`. `stage` itself never notes its position.

**Fix.** The node's own queries leave the last position alone, and staging notes the one that the row store read at.

**Test.** `tests/bugs/drivers/last_position_is_later_than_the_inserted_rows.sh`, which fails at 0d2f2c1.

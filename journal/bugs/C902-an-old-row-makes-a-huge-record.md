# C902: with the stream on, an owner can log a record of a gigabyte (open)

**Who found it.** Independent testing of the clients and connectors, whose [report](../report-connectors-at-6473b158.md) has more.

**How it showed.** An update of a row of nearly 1 GB under `REPLICA IDENTITY FULL` ended the term. One of 640 MB stopped commits for 5.4 s.

**Cause.** The whole old row, with its long values, goes into one record.

**Fix to try.** Refuse the statement before that record is made. None has been tried.

**Test.** `stream/old_row_makes_a_record_that_ends_the_term.sh`, which is expected to fail.

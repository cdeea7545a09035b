# L58: `cutover` succeeded without a comparison, and left rows behind

**How it showed.** Found by independent testing. A `cutover` that was killed after `Writers may now use`, and run again, exited 0 and dropped the slot that had a late commit. Another said "equals its source" while an extension's table lacked a row and a materialized view was old.

**Cause.** [153](../153-following-a-source.md) chose to let writers in first and compare afterwards, in a snapshot that died with the command. So every mistake in applying (L50, L57, L59, W125) reached the writers. What replication does not send was not compared at all.

**Fix.** The order is reversed. `cutover` compares every row, and copies again the views and extensions' tables that differ. One transaction then lets writers in, and records the comparison.
A repeated `cutover` needs that record, and looks for late commits again. While there is one it fails and keeps the slot, until `--abandon`. A copy that an earlier release opened has no record, and so fails too.

Comparing earlier, while following, would shorten the stop. It was not built: the last changes would go unchecked, unless a digest were kept for each change.

**Cost.** The writers stop for the whole comparison, which grows with the database. With pgbench's 3 million rows (384 MB) and four jobs, `Writers may now use` came after **9.9 s, and at 2422e60 after 3.1 s**.
That is one run each, with a development build for the first, on 32 cores under a load of 150 from other work. At that rate, about 19 s a gigabyte, 10 GB would stop the writers for three minutes.

**Tests.** `no_cutover_lets_writers_in_while_a_row_differs` and `every_cutover_reports_a_writer_that_was_left_at_the_source` replace two tests, one of which required the second `cutover` to succeed.
The finder's two scripts pass.

**What no slot shows.** A write to a materialized view, a sequence or an extension's table went unnoticed once `cutover` had read it. Their digests are now recorded with the comparison.
The source is read again before writers are let in, and once more before its slot is dropped. Sequences are first read before the rows are compared, so one that is still in use stops the cutover in time.
That costs one more reading of those views and tables while the writers wait, which was not timed. The test is `every_cutover_reports_a_late_write_that_no_slot_shows`.

# B68: `checkpoint --compact` left out a table that was slow to publish

**How it showed.** In CI on 9498a74, at a load of about 400, `bucket`'s `a_disk_a_third_of_the_table_evicts_pages_and_rebuilds_them_again_and_again` found that no page was rebuilt
from Parquet, although the compaction had succeeded. Every row was right. The test is right too, and is unchanged.

**Cause.** A cut waits 10 s for a table, and not at all for one that took longer the last time. So the cut that takes a slow job begins the table's next, and has the table as held back
at the first job's position. That is far enough for the checkpoint. But a table that is held back cannot be imaged, and the pass left it out. The command printed a note and succeeded.
CI's output does not show the note, so for that run this is inferred. The same table, held up for 10 s, got no image at all, so no page could have been rebuilt.

**Fix.** A compaction remembers the tables that were slow in its pass's cut, asks for a cut whenever they can move, and passes again once one has caught up. The same goes for TOAST relations.

**Tests.** `images`' `a_table_that_was_slow_to_publish_is_imaged_too`, and `columnar/compaction_leaves_out_a_slow_table`, which has the first test's table. Both fail on 9498a74 and pass with the fix.

**Cost.** The command waits for such tables. If one is still behind at the eleventh position at which it is seen, it fails and names the table, where it used to succeed without it. No test reaches that error.
No format has changed.

**Checked independently.** No wait without end was met. Each case was run once.

- Two tables were written in the same transactions all the while, on a store of 1 to 2 s, and one was held up for 25 s. With one shard and with two, the command succeeded in under 70 s.
- With every job of that table held up for 12 s, it failed after 140 s and named the table. Once the writes had ended, it succeeded.
- It waited for a table whose job was held for good, and succeeded a second after that was dropped.

By reading, it waits for as long as the store fails a slow table's job, as a plain checkpoint does. It does not wait for a table that fails by itself.
Only the first shard can hasten a cut, so another may wait for the usual ones. The error ends the command at once, so other tables' images and garbage are left to the usual pace.

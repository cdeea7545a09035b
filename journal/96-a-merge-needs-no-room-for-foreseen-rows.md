# 96: Foreseen rows are not given up for the room that a merge would take

**How it showed.** `foreseen_rows_give_way_to_committed_ones` failed once in CI, on a starved machine. The node gave up a transaction's rows because "the room on disk is used up". They take about 18 MB, and 24 were allowed.

**Cause,** by reading: the failure did not come again. Merging two parts of a tail writes up to 8 MB before the old ones go. Which parts meet depends on how the steps fell, and a merge that found no room was taken for rows that do not fit.

**Fix.** Foreseen parts stay unmerged then. A test in `tail/tests.rs` fails without that.

**Left.** Older snapshots keep the parts from before a merge for some seconds, so new rows can still find no room. And committed rows are still refused for a merge's room. Letting those stay unmerged too was tried:
more rows then fit, and their addresses passed the bound that `a_large_tail_goes_to_disk_until_that_is_full_too` puts on memory and addresses together.

**It came again,** once in 16 runs beside the whole suite, with that fix; that run's message was not kept. So a foreseen piece of 64 kB or more now stays unmerged once an eighth of the room is taken. This too is by reading; 24 runs then passed.
An independent reading found that the commit would then merge them all at once, and could lack the room itself. So it leaves them unmerged too. A smaller piece can still set off a chain of merges of up to 8 MB.

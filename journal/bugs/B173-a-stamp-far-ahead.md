# B173: one stamp far ahead closes all later times

**Found by** independent testing of the known issues.

**How it showed.** The primary's clock was a year ahead for one commit. Every later time was then refused, until that commit left the retention.

**Cause.** By the stamps, such a time passed before that commit, and came again after it. [W17's fix](W17-a-time-that-came-twice.md) refuses those.

**Open.** No change was made. The stamps are the same if the clock was right at that commit and is a year behind since, and then the later position has rows from after the time.
Telling the two apart takes a second clock. The pageservers note theirs only at the end of each layer.

**Test.** `tests/bugs/answers/one_stamp_ahead_closes_all_later_times.sh`, expected to fail.

**A second clock was weighed, and would not do.** The step could be passed over while its stamp is still in the reader's future. But so is that of a primary whose clock ran an hour ahead for days and was then put right.
A time that a user read from `now()` before a mistake would then be answered from its second coming, with the mistake. A refusal that names both positions is better than that.

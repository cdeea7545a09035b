# C39: a read of the past had no time limit

**How it showed.** In the run that showed [B55](B55-an-updated-table-falls-ever-further-behind.md), two reads of the updated table's past had no reply after 120 s, which breaks P86.

**Cause.** `Positions::load` had a deadline for `latest` and `available` only. A read of the past waited for its tables for as long as the feed did, and the feed waits for as long as the pageservers are slow or away.
Finding a time's position and opening a position had a minute each, so those two could also add up to two minutes.

**Fix.** A statement has 90 s in all to reach its tables in the past, or `tidemark.max_wait` if that is longer. It then fails with 58030, as a statement on the primary does that gets no page, and the message names the setting.
So every retained position can still be read (P31), however long that takes.

**Test.** `analytic/positions`: `a_read_of_the_past_waits_for_its_table_only_as_long_as_it_may`. With the pageserver paused, one session gets the error, and another with a longer `max_wait` gets its rows once the pageserver is back.
It was seen to fail with the limit taken away. It takes over 90 s, nearly all of them idle.
The first case was run again on a debug build, at a load of about 100. Two reads of the table's past got the error, after 90 and 91 s, and P86 held. It also held on a release build, with the attempt at B55, where one read got the error.

**Cost.** A read of the past that needs more than 90 s was answered, and now fails unless its session has raised `max_wait`. What it had read of the table is dropped.

**Limits.** The limit is for each statement and not for a block, and the scan itself is not under it. `statement_timeout` bounds that.

**What else was weighed.** `max_wait` alone, 5 s by default, would refuse most cold reads on a slow store. A limit on the time without progress would not have ended these reads, which did make progress.

**Checked independently**, by reading. `verify` sets `max_wait` to 5 minutes, so that was all that a table had there, also at the end of a large `import`: [B64](B64-verify-gives-up-on-a-slow-table.md).
By running, a read by time from empty disks, in a store that takes 2 to 5 s a request, was answered in 38 s.

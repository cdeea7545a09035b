# W192: DuckDB misses a checkpoint if the publisher's clock is ahead of the query node's

**Found by** the script for [W187](W187-duckdb-mixes-cuts-after-a-clock-is-set-back.md), whose last step was meant as a control.

**How it showed.** DuckDB and the query node were 3 s behind the other nodes. Just after a commit and `checkpoint`, a new statement counted 2 rows of 3.

**Cause.** A cut whose stamp is in the node's future counted from when the node found it (`lake/src/rest/served.rs`). If a statement's own request found it, that is after the statement began.

**Fix.** Such a cut counts from 5 s before it was found, and never from before the last request. The cut before it ends at that request, so a time in between fails.

**Weighed, and not built.** Counting it from the last request, however long ago. A read as of an hour ago would then get today's rows.

**Left.** A stamp that is ahead, but has been reached when the cut is found, looks like a true one. A transaction that began between the checkpoint's end and that stamp gets the cut before, whole.
That is the rest of [W181](W181-a-clock-that-was-ahead.md): the cut is older by at most the difference of two clocks.

**Test.** `tests/bugs/prepared/duckdb_goes_on_once_the_clock_has_caught_up.sh`, which fails at 2fa8cb02.

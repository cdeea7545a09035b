# K11: a time omits commits that are stamped just before it

**Found by** reading the design of reads by time.

**What happens.** A commit takes its stamp and then its place in the log, so two can overtake each other. A time ends before the first commit that is stamped later, and so may lack one that is stamped earlier.

**Why no answer is wrong.** Say that X is stamped before the time T and left out. Its record follows that of a commit which was stamped after T, so it was written after T.
A commit is visible only once its record is written. So at T nobody had seen X, or been told of it. No position could have X without the later commit.

**Test.** `tests/bugs/admitted/time_has_every_commit_that_was_seen_by_then.sh`. Under 24 writers, each of 123 times had all rows that had been counted by then, and no later one. Nothing was changed.

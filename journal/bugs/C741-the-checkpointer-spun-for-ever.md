# C741: on 18 with the change stream on, the checkpointer spun for ever (mended)

**Who found it.** Independent testing of the storage, with sessions that copy and drop databases.

**How it showed.** The checkpointer ran in `ConditionVariableBroadcast` for good, and all that needs a checkpoint hung. It took 18 and `wal_level = logical`.

**The search.** The report guessed at a write beyond an array, or through one of 15's layouts. Reading the hung server's shared memory showed otherwise:

1. The WAL writer was spinning too, on the condition variable of its barrier. One of its list's links named process 0, so the second guess was a variable that had never been initialised. But all 2,281 others were sound.
2. The heads of both lists had links of zero, which is what leaving a list writes. So a process had been in a list twice, and had left once.
3. In `ConditionVariableTimedSleep`, a process that wakes and finds itself out of the list enters it again. If its sleep was cancelled *inside the wait*, it no longer knows that it is there, and its next sleep enters it a second time.
4. Every broadcast cancels the caller's own sleep. On 18, with walsenders allowed, `XLogFlush` broadcasts to them. 15 sets their latches.

**Cause.** For S26, `DROP DATABASE` logs a mark in its first sleep, from the shim's `epoll_wait`. That sleep is for a checkpoint, on a condition variable, and the mark is flushed.

**Fix.** That flush wakes no walsender, and leaves that to the next. Leaving the whole flush to the WAL writer would have been tidier, but would keep the database open to analysts for up to 200 ms more.

**Elsewhere.** The other code under `epoll_wait`, and the shim's handlers of signals, were read. None flushes, takes part in a barrier or sleeps on a condition variable. The gate flushes in `send`, which PostgreSQL calls only outside the wait.

**Could it do worse than hang?** The damage is to the links of these lists alone, so a process is never woken, or spins. No data goes through them.

**Cost.** None. **Test.** `primary/checkpointer_spins_for_ever.sh`.

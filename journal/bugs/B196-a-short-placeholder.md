# B196: a short placeholder

**Found by** independent testing of the fix of L51, which missed it.

**How it showed.** A file that is cut short on the leader lets `handover` discard unlogged rows.

**Cause, by reading.** `has_unlogged_rows` reads sizes from the disk.

**Fix.** The inventory counts the unlogged relations that are in use, in a word of the channel. An init fork is in its main fork's bucket, so one lock covers both.
A used sequence is marked there too, and no longer by its file's mode. The check had also relied on `postmaster.pid` and on listing the directories.
For a leader on its own machine that does not answer, a command reads that word through `/proc`. Only a leader of an earlier release is still judged by its files.

**Not taken.** Refusing every stop of a silent leader: a hung primary could then be stopped only with `--discard-unlogged`.

**Tests.** `tests/bugs/again/short_file_lets_a_handover_empty_unlogged_tables.sh`, and in `failover`, `disk::stray_files_are_not_believed_and_unlogged_rows_need_no_trace`.

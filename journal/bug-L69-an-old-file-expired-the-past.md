# L69: a moved pageserver's old process expired the past

**Found by** independent testing of changes of a layout.

**How it showed.** A pageserver was moved, and the retention raised from 5 s to a day. Its old machine started it again. It took the uploads, and a position of a minute ago
was "not retained". The status had no problem.

**Cause.** An uploader expired by the retention in its own file. So would a replica that had missed an installation, or one that had been removed.

**Fix.** Each node's status has its file's retention. A replica asks the nodes in its file every 5 s, and goes by the longest. One that falls silent counts with its last answer.
A replica that finds its own name on a generation that it did not claim reports that as a problem.

**Options that were dropped.** The uploader's address in the manifest changes a format, and does nothing for a replica that missed an installation.
Numbered layouts do nothing for files that were written by hand.

**Cost.** A shorter retention takes effect only once every node has been restarted with it.

**Not covered.** The two processes still depose each other until one is stopped, and the old one hears of no holds, so a reader of a position beyond the retention can fail.
A replica that reaches no node with a newer file goes by its own.

**Test.** `tests/bugs/layout/moved_pageservers_old_process_expires_the_past.sh`, which fails without the fix.

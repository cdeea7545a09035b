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

**Test.** `tests/bugs/layout/moved_pageservers_old_process_expires_the_past.sh`, which fails without the fix.

## What that fix left

The two processes still deposed each other, 55 times in a minute. And a replica that reached no node with a newer file went by its own.

A primary's file must say where the pageservers are now, so both go by the primaries' word (`layout.rs`):

- Nothing expires until a primary in the replica's file has answered it.
- A primary's status has its addresses for the pageservers. A replica claims nothing while those lead to another process with its name, and none to itself.
  Each process has a random number for that. The address alone would not do, since it may be a proxy's.

**Cost.** A pageserver that starts with a file in which all primaries have moved lets nothing expire, until it is restarted with the new one.

**Tests.** `moved_pageservers_old_process_keeps_the_uploads.sh` and `pageserver_that_missed_a_move_expires_the_past.sh` in `tests/bugs/layout`, which fail without this.

## Before the first answer

The old process still claimed the uploads as it started, since a primary's answer came a moment later. A replica now asks the primaries just before each claim, and gives them a second.

If none answers it claims, because uploads must go on without a primary. That loses nothing: a claim fences the other process as any takeover does, and nothing expires until a primary has answered.

**Cost.** A takeover of the uploads takes a second longer while a primary hangs.

**Test.** `tests/bugs/layout/moved_pageservers_old_process_takes_the_uploads_once.sh`, which fails at 1669b5b.

## A set-up that failed on a busy machine

`moved_pageservers_old_process_keeps_the_uploads.sh` once could not be set up: the leader said that no pageserver answers. The first guess, that the question before a claim had caused it, was wrong.

The script moves a shard's only replica, and waited for a status with no problem *before* it restarted the leader, which still had the old address. That status exists only for the 2 s in which the leader has not yet noticed.
With a pause of 4 s there, the set-up fails each time, on 1669b5b too, which asks nothing before a claim.

It and `…takes_the_uploads_once.sh` now wait until the new process is up, and require a clean status after each restart, as before. Both pass with that pause, and their checks are unchanged. The manual had the same trap, and now says so.

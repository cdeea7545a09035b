# U9: `down` left a paused orphan

**How it showed.** Without `CAP_SYS_PTRACE`, `down` succeeded and left a paused backend whose postmaster had been killed.

**Cause.** Such a backend is known only by its working directory, and without that capability root cannot read another user's.

**Fix.** Root then reads it with that user's file-system ids, in a thread of its own. It needs the capability to change ids, as starting PostgreSQL does.

**Test.** `command`: `down_ends_a_paused_orphan_without_the_right_to_trace`, which failed before. It shows the bug only as root.

**Cost.** Without the capability, a short thread for each PostgreSQL process at each look.

**Checked independently.** The script passes. By reading, only the way in which the directory is read has changed, and not which processes are ended.

**A test that was wrong.** `down_ends_paused_and_orphaned_processes_and_no_others` failed once, at a load of 200. It paused the nodes one by one, the leader before the spare, which had the
time to take over, as it should, and so had a process more. The spare is now paused first. The assertions are unchanged.

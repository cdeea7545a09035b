# L76: an upgrade refuses too late

**Found by** independent testing of the fix of L60, which missed it.

**How it showed.** A deployed upgrade refuses over unlogged rows only at `handover`, when they can no longer be saved. `SET LOGGED` and `pg_dump` fail by then, and only `--discard-unlogged` ends the outage.

**Cause, by reading.** No earlier step checks, and by then the old leader has no pageserver.

**Fix.** `deploy prepare`, the first step, makes the check if the leader reports another page protocol than the program's, or none. It takes `--discard-unlogged`.

**Not taken.** New pageservers that also speak the old protocol. That would end the outage too, but the old handshake does not say which node it wants, which is what W112 mended.

**Remains,** where no old pageserver is [kept until the handover](bug-B205-an-upgrade-was-a-failover.md). Rows that are first written after `deploy prepare` still stop `handover`, and may be unreadable by then. So it is if `prepare` cannot reach the leader. The old leader has nothing that could hold writers for that long.

**Test.** `tests/bugs/again/upgrade_refuses_too_late_to_keep_unlogged_rows.sh`. Two other scripts made their table before `prepare`, which now refuses. They make it just after.

**Why the rest stays.** The program that loses its pageservers, and takes the rows, is the old release. A new pageserver could refuse to start beside it, but the old one has been stopped by then.
Keeping one old replica until the handover avoids it. `tests/bugs/upgrades/unlogged_rows_after_prepare_cannot_be_saved.sh` is expected to fail.

To close it, the new release must keep the rows from being written, or keep them readable. Each way was weighed, and none was built:

| Way | Why it does not close it |
|---|---|
| Hold the old leader's bar from `prepare` on | A bar is an open stream, and no new process runs yet. `prepare` would have to stay, and stop writers for the hours that an upgrade may take |
| A new pageserver holds the bar, or refuses to start | Rows can come before the first one starts, and with one replica the old one is gone by then |
| Read the rows from the old leader's cache | They are in its shared buffers, and only its own SQL writes them out, which needs catalog pages |
| New pageservers speak the old protocol | **This would close it.** But that handshake names no node, so it reopens W112, in which a wrong pageserver's pages are taken |

So a fix exists, at the price of a wrong answer. As it is, nothing is dropped unasked: `handover` refuses until it is given `--discard-unlogged`.

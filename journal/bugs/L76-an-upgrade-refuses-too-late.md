# L76: an upgrade refuses too late

**Found by** independent testing of the fix of L60, which missed it.

**How it showed.** A deployed upgrade refuses over unlogged rows only at `handover`, when they can no longer be saved. `SET LOGGED` and `pg_dump` fail by then, and only `--discard-unlogged` ends the outage.

**Cause, by reading.** No earlier step checks, and by then the old leader has no pageserver.

**Fix.** `deploy prepare`, the first step, makes the check if the leader reports another page protocol than the program's, or none. It takes `--discard-unlogged`.

**Test.** `tests/bugs/again/upgrade_refuses_too_late_to_keep_unlogged_rows.sh`. Two other scripts made their table before `prepare`, which now refuses. They make it just after.

## Rows that come after `deploy prepare`

Where no old pageserver was [kept until the handover](B205-an-upgrade-was-a-failover.md), those still stopped `handover`, and were unreadable by then. The new release must keep them from being written, or keep them readable.

| Way | |
|---|---|
| Hold the old leader's bar from `prepare` on | A bar is an open stream, and no new process runs yet. `prepare` would have to stay, and stop writers for the hours that an upgrade may take |
| A new pageserver holds the bar, or refuses to start | Rows can come before the first one starts. And it does not know that the operator has passed `--discard-unlogged` |
| Read the rows from the old leader's cache | They are in its shared buffers, and only its own SQL writes them out, which needs catalog pages |
| New pageservers speak the old protocol | That handshake names no node, so all of it would reopen W112 |
| They speak it for pages alone | **Built** |

**The guess that this too would reopen W112 was wrong**, and kept the bug open. W112 came from questions whose answer depends on who is asked, such as "your rows" or "how far are you".
A request for pages names its stripe, and a pageserver refuses one that it does not hold. The handshake has always proved the cluster and the epoch. So whoever answers gives the right page.

**Fix.** A pageserver takes versions 1, 2 and 4 of the page protocol with no name in the handshake. That request and its replies are the same in all. Every other question is refused, and no split is announced.
So an old leader still counts as one with no pageserver, and hands over as before, and no old primary can boot from a new pageserver. But `SET LOGGED` and `pg_dump` work.

**Cost.** None between nodes of one release. 2422e60's own `verify` or `rows-at`, run against upgraded pageservers, may wait where it said that the versions differ.

**Tests**, in `tests/bugs/upgrades`, both of which fail on 0d2f2c1. `unlogged_rows_after_prepare_cannot_be_saved.sh` now also hands over and counts the rows.
`old_leader_reads_from_new_pageservers.sh` updates and vacuums through a cache of 1 MB, on two shards. It passed with leaders of 47bbd8f, a6a0212 and 2422e60.

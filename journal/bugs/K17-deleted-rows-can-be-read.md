# K17: deleted rows can be read in the past

**Found by** reading the documented limits.

**Not changed.** That is what the past is for, and the runbook recovers rows so. `tests/bugs/analysts/past_is_as_an_old_snapshot.sh` shows PostgreSQL doing the same in an old snapshot, for a role that was let in after the deletion.
The difference is that there the transaction must have been open, and here the retention is enough.

# B203: a lost `control` stranded a safekeeper

**Found by** independent testing of disks that lose some of their writes.

**How it showed.** After a handover, a safekeeper lost its new `control`. It never followed again, since the leader "lacks the committed log".

**Cause.** It held the new term's committed position against the old history.

**Fix.** That of [L78](L78-a-kept-progress.md).

**Remains.** By reading: if the log was trimmed beyond the lost term's beginning too, the directory must be emptied, as the status says.

**Test.** `tests/bugs/ledger/lost_control_strands_a_safekeeper.sh`.

`tests/bugs/ledger/lost_control_strands_a_trimmed_safekeeper.sh` shows the rest, and is expected to fail. No fix was tried: the member would have to give up a log that it knows to be committed.

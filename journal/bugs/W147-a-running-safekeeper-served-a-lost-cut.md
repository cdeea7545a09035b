# W147: a running safekeeper served a lost cut

**Found by** independent testing of disks that lose some of their writes.

**How it showed.** The disk lost the writes to a segment, and the process went on. A pageserver asked from a position where a dead record began too, and ingested the dead log.

**Cause.** After the first scrub, a read from the middle checked only the records' own checksums.

**Fix.** The process keeps a checksum for each 32 kB that it has written or scrubbed, and holds every read against those. A mismatch is damage, and is mended from a peer.

**Not taken.** Reading from the term's beginning each time: a term can be gigabytes long. Putting the term in each page: the log must stay PostgreSQL's.

**Cost,** not measured. One more CRC of each group before its acknowledgement, and of each read, which may grow by 64 kB. Some megabytes of memory for each GB of retained log.
Until a restart, damage makes its whole 32 kB unreadable on that member.

**Test.** `tests/bugs/ledger/running_safekeeper_serves_a_lost_cut.sh`.

## After a restart

**Found by** reading that fix, and then reproduced. The disk kept a term's first records and lost the rest, from a place where a dead record named the right predecessor. The scrub passed it.

**Fix.** Dead records can lie only where log was cut. For each such range, a *scar*, `progress` has one checksum of what has been written there since. A start checks it, and a mismatch makes the range damage, which is mended from a peer as any other.
A start also takes no unnoted tail from a scar, and trimming stops before one or passes it whole.

| Not taken | Why not |
|---|---|
| One checksum of the whole log | Nothing could be served before the scrub's end, and two members that are damaged in different places could not mend each other |
| A file with the sums of all blocks | A third sync for each commit, or sums that a loss of power takes |
| Cutting into a new file | Lost writes may expose the old file's freed blocks |

**Cost.** Two more CRCs of a group while it is in a scar. Plain damage in a scar makes all of it unreadable on that member. `progress` has a further part, with a version of its own, which earlier releases pass over.

**Test.** `tests/regress/log/restarted_safekeeper_serves_a_lost_cut.sh`, which fails at 1669b5b.

## Without `progress`

A member that had also lost `progress` knew no scars, and kept the dead records.
Its disk is then byte for byte that of a member whose log is right, so only a peer can tell. Three forms were worked through against the code, and none was built:

| Form | Why not |
|---|---|
| Cut the log at the first change of terms | It may be the last copy, which `restore` wants |
| Save the scars' ranges in `control`, and take them for damage until a peer has given them again | The last copy stays on the disk, but cannot be read. Nor can members mend each other who have all lost `progress` and share a scar |
| Compare with a peer, and serve the log unproven if none answers | The script's peers are silent just then, so it still fails |

The first two give up commits after two faults, to prevent a wrong answer that takes three and a coincidence of positions. So it was left open.

**The wrong guess** was that the log must be either served or destroyed. It has two kinds of reader, and only a restore needs it.

**Fix.** Such a member moves `wal/` to `unproven/`, and rejoins with no log. A prototype that only dropped the log took three lines and passed the script, but lost the last copy.
A restore asks each rejoining member what it has set aside, ranks that among the other logs, and has the member take it back. The member refuses unless every voter is written off.
The part that the member's present leader would have cut is never offered. The directory is deleted when the member votes again, or the bucket has all of it.

| Not taken | Why not |
|---|---|
| Leaving the log in place, unread, until a leader is followed | If the two others die while it fetches, it has given up the last copy |
| Having `restore` read the files | The safekeeper may be on another machine |
| A new version of the protocol | Versions must be equal, so no cluster could upgrade node by node. The call is a further one, and an earlier release only closes that connection |

**A gain beside it.** By reading, a lone survivor without `progress` used to give a restore nothing if the bucket reached past its log's start, since it knew of no commit.
The bucket's log now stands in for that knowledge: the two are compared, and a log that differs is not used.

**Cost.** The member fetches its whole log again, and needs room for it twice meanwhile.

**Remains.** A restore that has only this log takes its dead records too, if they lie beyond the bucket: nothing is left to compare them with.
A cut that a release without scars made is unprotected until that log is trimmed.

**Tests.** `tests/regress/log/safekeeper_without_progress_serves_a_lost_cut.sh`, which fails at e56d42f9. `a_member_without_its_progress_keeps_its_log_aside_until_it_has_rejoined`, and `so_is_the_log_that_a_safekeeper_has_set_aside` for the restore.

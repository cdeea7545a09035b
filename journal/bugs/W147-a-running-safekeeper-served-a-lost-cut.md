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

**Remains.** A member that has also lost `progress` knows no scars, and keeps the dead records: `safekeeper_without_progress_serves_a_lost_cut.sh` is expected to fail. By reading, so does one whose cut an earlier release made.
Its disk is then byte for byte that of a member whose log is right, so only a peer can tell. Three forms were worked through against the code, and none was built:

| Form | Why not |
|---|---|
| Cut the log at the first change of terms | It may be the last copy, which `restore` wants |
| Save the scars' ranges in `control`, and take them for damage until a peer has given them again | The last copy stays on the disk, but cannot be read. Nor can members mend each other who have all lost `progress` and share a scar |
| Compare with a peer, and serve the log unproven if none answers | The script's peers are silent just then, so it still fails |

The first two give up commits after two faults, to prevent a wrong answer that takes three and a coincidence of positions.

**Test.** `tests/bugs/ledger/restarted_safekeeper_serves_a_lost_cut.sh`, which fails at 1669b5b.

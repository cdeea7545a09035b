# C29: a restore with a file from before a replacement left a cluster that never started

**How it showed.** In the promise check, seed 2701. A safekeeper had been replaced, all disks were lost, and `restore --config` was given
another node's file, as the documents allow. It succeeded. Then every safekeeper waited to rejoin, for ever, and the status said to wait.

**Cause.** The founders are those of the command's file, and a safekeeper founded only if its own file had the same list, since the record
of a restore has names and no addresses. On separate machines the files differ after any replacement.

**Fix.** The command lists the founders, with their addresses, in the bucket's list of safekeepers. One whose file differs takes them from there.
A file most of whose safekeepers have been replaced is refused. Going on with the newest roster instead was rejected: a file that
names new machines on purpose cannot be told from an old one.

**Test.** `bucket/roster`: `a_restore_by_an_older_file_is_founded_by_safekeepers_with_newer_ones`, and
`promises/restore_with_a_file_from_before_a_replacement`.

**Cost.** No format changes. After a restore by a file that is one replacement old, the cluster has two voters of three, and the
status says so, until the replacement is repeated.

**Checked independently.** After a restore by the newest file, safekeepers with files from before one and two replacements founded the epoch beside
those with new ones, and went on committing without one of the new. A removed safekeeper that was started took no founder's ticket, and a founder that was wiped rejoined.
A restore that was repeated, also with the bucket's list put back as if it had been cut off before writing that, began a further epoch that started with all rows.
One hole: after any restore the list counted as never changed, so a file most of whose safekeepers were gone was accepted again. That is mended, and in the test.

**Checked again by the promise check.** The script fails on a6a0212 and fead225, and passes on 9410660. Under the promise check's load, a file from before one replacement
brought all back, and the replacement could be repeated (seed 2705). One from before seven was refused, and a newer one then did (seed 2706). Until the replacement is
repeated the status counts the newcomer, which is no member, and so wrongly says that nothing can be committed.

# L704: beside a spare, `restore` took a deposed primary's tail

**Found by** independent testing of a deployment over time.

**How it showed.** One safekeeper stopped with a commit that no other had, and the next term went on without it. Then the other two lost their disks, and a spare was the only pageserver. After `restore` the deposed row was there, and an acknowledged one was not.

**Cause.** L80's fix asks the pageservers whether a later term has replaced that end. It asked only the file's members.

**Fix.** It asks [all nodes](../800-one-numbered-layout.md), as for L702.

**Cost.** None. They are now asked together, not in turn.

**Test.** `tests/regress/restore/restore_takes_a_dead_tail_beside_a_spare.sh`.

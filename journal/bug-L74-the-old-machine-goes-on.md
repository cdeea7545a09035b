# L74: a restore on a new machine leaves the old one committing

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore` in a new directory exited 0 with all three safekeepers silent. The frozen old cluster woke with its store out of reach, and acknowledged a commit.

**Cause, by reading.** `is_lost_here` takes a directory that never was here for a lost disk.

**Open.** No fix has been tried. One to try: count a safekeeper as lost only if this directory shows that it ran here. Otherwise ask for `--destroyed`.

**Test.** `tests/bugs/tools/restore_on_a_new_machine_leaves_the_old_one_committing.sh`, expected to fail.

# W714: `branch create`, run again, lacked earlier commits

**Found by** independent testing of what the project had admitted.

**How it showed.** The command was interrupted, a row was committed, and the same command succeeded. The branch lacked the row.

**Cause.** `create` took an existing `cluster.toml` for a branch that was made, and only started it.

**Fix.** An unfinished branch is discarded as by `delete`, and made anew. `up` refuses one, so it never has a user's commit. See [820](../820-one-state-for-a-branch.md).

**Test.** `restore/branch_made_again_lacks_earlier_commits`. `restore/unfinished_branch_ignores_new_options` (W507) wanted other options refused, and now wants them to take effect.

**Cost.** A second attempt does all the work again, which is a few seconds unless the files are copied to another mount.

**What discarding showed.** The test that kills `create` at each write found the object `conditions` left behind: it is written beside the deed, and only a prefix with the deed was emptied. Going on with the same prefix had hidden that.
Deleting it was not enough, and the test failed again, most likely as one of the three conditional writes of the killed command landed later. So the next attempt takes the same prefix, with a new mark.

**A wrong guess.** The report says that an unfinished branch has admitted nobody. That was not so: `up` finished one without telling the register, and an error message advised it.
Discarding by the register alone would have erased those clusters.

# L703: `restore` did not ask a spare safekeeper

**Found by** independent testing of the operator's tools.

**How it showed.** While the store failed, a spare replaced a safekeeper. Then the other two were lost. The spare ran with every commit, and `restore` kept 1 row of 21.

**Cause.** A census began from the file's members and the bucket's list, and neither had the spare.

**Fix.** A census asks every safekeeper of [`Nodes`](../800-one-numbered-layout.md), and so does a running node that finds no majority.

By the same reasoning a *silent* spare may be a voter of a roster that nobody has told of, and could come back and commit. So it is named, and unless a majority remembers the roster it counts as a voter at large. `--destroyed` takes its name.

**A mistake on the way.** The first version also counted the safekeepers of *earlier* layouts as at large. B190's script then refused a restore from a backup, over three that had long been replaced. Those are now asked, and not waited for.

**Cost.** A restore beside a silent spare may need one more name in `--destroyed`.

**Test.** `tests/regress/restore/restore_does_not_ask_the_spare.sh`.

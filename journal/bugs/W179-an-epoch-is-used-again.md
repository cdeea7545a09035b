# W179: a backup that is restored with a kept file uses an epoch again, and an old pageserver serves the other history

**Found by** independent testing of the operator's tools. It is what B89's fix left.

**How it shows.** A deployment was restored once. Then a backup from before that takes the bucket's place, and `restore --config` gets a file of the same age. It names epoch 1 again. A pageserver that returns with its disk reports no problem, and answers past positions with the rows of the history that was given up. In other orders the cluster elects no primary, or refuses writes.

**Cause.** The new epoch comes after the bucket's and the given file's, and neither knows of the one in between (`Backup::survey`). The deployment's own `cluster.toml` does, and is not asked. With the files of now, a safekeeper on an empty directory refuses such a bucket, and so points to the old number.

| Option | |
|---|---|
| Ask the deployment's directory, and the nodes that answer | Those may be kept copies too, or be away |
| A random number | Epochs are ordered: a node of a lesser one stops, and its disk is set aside |
| The clock | **Built** |

**Fix.** The first restore in a bucket that has a backup's index takes an epoch of at least the seconds since 2025. Later ones count on from there, which is slower than the clock.

**Cost.** Such an epoch has eight digits or more. A restore reads the index once more, beside its other requests.

**Test.** `tests/bugs/upkeep/backup_with_a_kept_file_uses_an_epoch_again.sh`, which fails on 0d2f2c1.

**Tests that changed.** C52's script took the epoch to be 1, and now uses the one that is printed. A test in `bucket/backups` made two histories of one epoch by this very bug. It now makes them from a copy without the index.

Another there, `a_restore_goes_on_when_a_backup_from_after_a_split_replaces_the_one_that_it_reads`, failed once beside this work: the restore ended at its first position, with that position's row.
By reading, that is right while the next backup still has the position, and the test waited only for one skeleton to be deleted. It now also waits until the position has expired.

## A plain older copy

One has no index, and passes for the bucket ([L3](L3-lost-manifest-restores-nothing.md)). With a kept file it still used a number again: the same script showed the same wrong rows once the index was left out.

**Fix.** Every restore takes its epoch from the clock, and the test for a backup is gone. Nothing in a bucket can show that it is the latest, so no narrower rule holds.

**Cost.** Every epoch but 0 has eight digits or more. A program that counted on, and did not use the printed number, must change.

**Left, and since mended.** A clock that was behind the last restore gave a lesser number, which nodes of that epoch refused, or the same one. [An epoch now has random digits too](../276-an-epoch-has-random-digits.md).

**Test.** That script's case `PLAIN=1`, which failed before.

**Tests that changed.** Three scripts, `tests/promises/run.py` and three tests of `bucket` took the epoch to be the next number, and now use the one that is named.
The test of two histories in one epoch puts the disks back after one restore. Its first new form gave the file an epoch ahead of the clock, which `restore` rightly refuses.

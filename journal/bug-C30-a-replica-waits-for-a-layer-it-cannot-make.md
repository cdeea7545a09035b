# C30: a replica waited for ever for a lost layer that it could not make

**How it showed.** A replica was down until its log was trimmed, and the bucket had lost a layer. If the archive did not reach back to it either, it never came up, though an emptied one did.

**Cause.** Since L5's fix it would not rebuild while its directory might have the last copy, and going on from the old catalog was the only other way.

**Fix.** No decision deletes such a file any more, so the replica can give up.

1. A rebuild that finds a lost layer first gives a second name, under `aside/`, to each file that may have a part of it.
2. It goes on from the old catalog, as far as the archive has no gap. A store that fails is waited for.
3. If it cannot catch up, for want of log, of its ledger or of disk, it makes again the images that it can. Changes that its own layers cover are published
   in place of the lost ones, provided that each stripe's last change is at the same position in both.
4. It rebuilds from the bucket. What is aside counts towards `--pageserver-disk`, and is deleted once those layers are back, replaced or expired.

**Test.** In `pageservers/losses`, both seen to fail before: `a_replica_that_has_only_some_of_a_lost_layer_comes_up_and_keeps_that_aside` and
`a_replica_that_cannot_catch_up_stands_in_for_the_changes_that_it_has`. Both cases of `storage/replica_waits_for_a_layer_it_cannot_make` pass.
Giving up for want of disk has no test.

**Cost.** While a loss lasts, the files that are aside take room from the cache. Step 3 can depose a healthy uploader once.

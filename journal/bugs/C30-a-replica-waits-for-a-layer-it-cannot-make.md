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

**Checked independently.** Both cases of the script pass. So did two shards after a restore, with 11 layers lost and the followers killed five times on their way.
Two holes were found. The tests are in `pageservers/losses`, and were seen to fail before.

| Hole | Mend | Test |
|---|---|---|
| **Rows were lost.** A replica that gave up stood in only for the lost layers that began within its reach when it started. Those that it had made again from the archive went aside for good. With five layers lost and a file system of 140 MB it put back one, and the bucket could no longer start a cluster. Now it puts back all five | It gives up only after an attempt that took its layers no further. Each attempt looks for losses anew, and keeps the files that the bucket's manifest names, such as images that the last one made | `a_replica_that_cannot_catch_up_stands_in_for_the_changes_that_it_made_on_the_way`, `a_replica_that_goes_on_from_its_old_catalog_keeps_what_it_has_fetched` |
| All stand-ins were made before any was uploaded, also in an ordinary takeover. A full disk evicted them meanwhile, so with 60 lost layers the replica never took over | Each is uploaded as soon as it is made, as before this fix | `a_replica_with_a_full_disk_stands_in_for_many_layers` |

Giving up now takes one more attempt, which on a full disk is 30 s.

**Checked independently**, those two mends. Their tests pass, and reading found no lost rows. With many layers and a busy uploader the takeover never came, which is [B30](B30-stand-ins-lose-every-race.md).

**One more hole.** `aside/` was deleted if an older copy of the bucket was put in place, since that names none of the lost layers. The folder now records the revision and position of each
manifest that had a loss, and stays while the bucket's is behind either, or is of another cluster or epoch. Test, seen to fail before: `what_is_aside_outlasts_an_older_copy_of_the_bucket`.
The cost: after a restore to an earlier position the folder stays until the cluster has passed both again. Checked independently, by reading, by its test and by the scripts of L4, L5, L6 and C30. Nothing was found.

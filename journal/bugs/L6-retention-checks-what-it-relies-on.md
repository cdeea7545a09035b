# L6: retention deleted the layers from which a lost image could be made again

**How it showed.** A table failed with the name of its lost image while the changes that it was made from were still in the bucket. A retention later they were gone.

**Cause.** Reads always took the newest image, and retention trusted the manifest.

**Fix.** A fetch that finds an image lost makes its pages from the layers beneath it, which are all there while the image is later than the oldest position.
The image is then put back, or for a table made anew. A snapshot is made again likewise. The oldest position moves only after the layers that would stand in for older ones have been read back.
Withdrawing the image from the manifest was considered. It would have had followers drop their copies of it for layers that nobody had checked.

**Tests.** `pageservers/losses`: `a_lost_image_is_made_again_from_the_layers_beneath_it_before_they_expire`, `nothing_expires_in_favour_of_a_damaged_image`.

**Tests that changed.** In `images/losses`, `with_no_replica_that_has_the_pages_the_error_names_the_object` and
`a_change_to_pages_that_are_lost_holds_back_only_their_table` need a loss that cannot be mended, and theirs now can. They first let the layers beneath the images
expire, and the second empties the replicas before the loss. What they require is the same.

**Cost**, not measured. Each layer that outlives the retention is read once more. A round waits for that up to 20 s, and the next carries on.
A loss that cannot be mended stops expiry until nothing needs that layer, and the status names it.

**Checked independently**, with the script of [L4](L4-a-lost-layer-is-put-back.md) under a retention of 8 s, which lost nothing. Reading found that a round gave up its checks after 20 s,
so that a layer that takes longer to read would have stopped all deletion. A round now stops beginning checks after 20 s or 2 GiB, and ends those that it has begun.
Test: `a_round_ends_the_checks_that_it_has_begun_however_slow_they_are`, a unit test. It was not run against a store that slow.

That mend was checked independently, by reading alone: the oldest position moves only in a round that leaves no layer unchecked. A check from an earlier round counts until then, so
an object that is lost between the rounds of one long check can be missed, unless a listing or the scrub finds it first.

**Checked independently.** The change of `images/losses` left no test of its six losses at the default retention, with every replica emptied. That is now
`with_no_replica_that_has_the_pages_a_young_image_is_made_again_or_named`.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** Random objects were removed under writes, with a retention of 3 s and 6 s. It held. No case was aimed at one image.

**An object that is lost between the rounds of one long check** was not reproduced. Two attempts to damage an image while a round was held between its check and its manifest came too late, since the oldest position had moved.
No check can exclude it. The same object may be lost an instant after the manifest is written, with the same result,
since from then on it is the only copy by design. A last look at all of them would move that instant by a few rounds, in a life of hours or years. Only a backup, or a bucket that keeps versions, covers it.

`storage/image_is_lost_after_retention_has_checked_it` is the expected failure. It holds the deletions back, so that the layers beneath the image are still there when the image is lost, and no manifest names them.
Checking again before each deletion would pass that script, and lose the same rows to a loss one request later.

# L5: a replica gave up the last good copy for a layer that was lost

**How it showed.** A follower that had every page took over from a dead uploader whose new image was lost, and could never read the table again.
For indexes, catalogs and change layers no takeover was needed.

**Cause.** Adoption checked only tables' images, and only when it was no takeover.

**Fix.** A manifest is adopted only when each of its new layers is on the disk or has just been read from the bucket. A lost image is made again from the
replica's own layers first. For lost changes or a snapshot the follower waits for the uploader to put them back. If that is dead, or has not done so
in 30 s, the follower takes over with a manifest in which new layers, cut from its own, stand in for them.

**Test.** `pageservers/losses`: `a_replica_that_takes_over_replaces_all_that_it_never_fetched`.

**Cost**, not measured. A follower reads every new layer once, also those that it has no room to keep. An uploader's takeover waits for the layers that were
published since the follower last adopted: usually none, or one request's time. Commits and a primary's failover do not wait for it.

**Checked independently**, with the script of [L4](L4-a-lost-layer-is-put-back.md). The follower was frozen while the uploader published, the new objects were removed, cut short
or damaged, and the uploader's disk was emptied or left. Every round ended with all rows.

**Checked independently again**, which found a hole. A follower was down while the uploader published its changes and the safekeepers trimmed. Those layers and the
uploader's disk were then lost. The follower rebuilt from the bucket and deleted the last copy. So did one that missed a single layer of its own.

Every rebuild now passes one check: it reads the manifest's new layers that begin within the old catalog's reach. If one is lost the replica keeps its catalog, says so,
and follows the archived log where the safekeepers' is gone. Then it adopts or takes over as above. Tests, both seen to fail before:
`a_replica_whose_log_was_trimmed_keeps_the_last_copy`, `a_replica_that_misses_a_layer_of_its_own_makes_the_last_copy_again`.
**A rebuild over an old directory therefore waits for those reads**, usually of a few layers. A replica that cannot catch up
once stalled there, which was [C30](C30-a-replica-waits-for-a-layer-it-cannot-make.md).

**Checked independently** a third time, for rebuilds that now stall. In each case the follower was down until the safekeepers had trimmed. It came up, and the table had all its rows:

- after more than the retention, from a store that took 300 to 900 ms and failed 15% of requests while compactions ran, also with each of its layer files cut short;
- after more than the retention with an image lost, which it made again and put back;
- with its next change layer lost, which it never had. It followed the archive, took over after 30 s, and the status cleared;
- with that layer lost and a restore in between.

A layer that expires between the manifest and its read was not forced, and a disk that is too small was not run.

**Three more holes**, found by reading. Each was then shown by a test that fails on 8ccbaf1.

| The old directory | Was | Is | Test, in `pageservers/losses` |
|---|---|---|---|
| has a damaged catalog | emptied of its own layers | The catalog is kept twice. A rebuild that finds one damaged makes its check with the other | `a_replica_whose_catalog_is_damaged_keeps_the_last_copy` |
| is from before a restore | likewise | It goes on from the manifest that it had adopted, if the restore reaches that, and makes the rest from the archived log. Its own layers may be of another history, and are only set aside | `a_replica_from_before_a_restore_makes_the_last_copy_again` |
| is older than the retention, and has the pages of a lost image | emptied | A rebuild also reads the images that have nothing beneath them any more, if it would delete files of their stripes. The old pages stand in if a checksum shows them to be the same: the file's, or those in a table's skeleton | `a_replica_that_was_down_for_longer_than_the_retention_makes_unchanged_images_again`, which also has a table that did change, and must fail |

Whatever is tried, the files that may have a part of a lost layer are first [set aside](C30-a-replica-waits-for-a-layer-it-cannot-make.md), also if there is no catalog at all.

**Cost**, not measured. One more write and sync of the catalog for each layer. A rebuild after more than the retention waits to read the new images of the stripes that it had.
The directory has a new file, `catalog.spare`, which earlier versions ignore.

**Kept, but not put back by itself.** The files stay in `aside/` if both catalogs are damaged, if a table's skeleton is what was lost from beyond the replica's reach
(nothing then shows that the table is unchanged), or if own layers from before a restore are all that is left of some changes and their log.

**Checked independently**, these three. The scripts of L4, L5 and L6 pass. What was tried, and the two holes that it showed, are in
[C30's journal](C30-a-replica-waits-for-a-layer-it-cannot-make.md). No existing test was changed by the fix.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** Random objects were removed, at times with a replica then down for up to 12 s, and replicas came back on old disks. It held. No case was aimed at a follower's last copy.

**Since [L66](L66-lost-changes-are-made-from-the-log.md)** lost changes come back from the archived log whatever became of the catalogs.
`tests/bugs/storage/replica_with_no_catalog_leaves_the_last_copy_aside.sh` damages both, and fails without that. Files still stay in `aside/` if that log is lost too, or a table's skeleton.
Nothing then shows that they are of this history, or have the lost layer's pages, so putting them back unasked could give wrong rows. That was not attempted.

## Changes come back from `aside/`

`storage/last_copy_stays_aside_without_its_log` loses a round's layer and its log, the uploader's disk and both of the follower's catalogs. On 1669b5b no primary starts, though the follower's files have every change.

**Fix.** When lost changes cannot be made from the log, they are cut from files in `aside/` that follow one another over the layer's span, as a makeshift, for which the uploader publishes a stand-in.
A file needs no catalog: its name has its span and id, and its index the checksums. Two things show it to be of this history. No restore since its epoch went back before the layer's end, where an unknown epoch counts as the first.
And each stripe's last change is where the manifest says. Entries from before the layer's start are left out, so that none is applied twice.

**Cost.** None until a layer is lost. `aside/` has one more empty file, which earlier releases ignore.

## After a restore

Only the catalogs said of which epoch a directory was. With both damaged it counted as one of the first, so nothing from after a restore came back.

**Fix.** Once a start has deleted the files that its catalog does not name, it leaves an empty file `epoch-N`. A name has no contents that could be damaged.
It goes with a catalog that turns out to be another history's. A directory that lacks it counts as before, so a lost or stale note only keeps files from being taken.

**Cost.** One empty file, in a cluster that has been restored. Earlier releases ignore it. **Test.** `storage/last_copy_stays_aside_after_a_restore`, which was the expected failure.

## Left

Old pages of a table whose later image has lost its skeleton, when the log between has expired and the uploader's disk is gone too. The files are kept, and the error names the object.
`storage/last_copy_stays_aside_without_its_skeleton` is the expected failure. It passes if the image's rows are lost instead.

The skeleton has the pages' checksums, and was the only record of which versions were alive and where. The manifest has checksums only of the image's own bytes.
One could take the old pages apart again and compare those. But the bytes depend on the release's Parquet writer, on the catalog and on which transactions had ended at the image's position, and the ledger of that position has expired.
So unchanged pages need not match, and taking the pages with no match would serve old rows for a table that did change. That was not built.

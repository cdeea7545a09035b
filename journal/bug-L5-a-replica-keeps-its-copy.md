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

**Checked independently**, with the script of [L4](bug-L4-a-lost-layer-is-put-back.md). The follower was frozen while the uploader published, the new objects were removed, cut short
or damaged, and the uploader's disk was emptied or left. Every round ended with all rows.

**Checked independently again**, which found a hole. A follower was down while the uploader published its changes and the safekeepers trimmed. Those layers and the
uploader's disk were then lost. The follower rebuilt from the bucket and deleted the last copy. So did one that missed a single layer of its own.

Every rebuild now passes one check: it reads the manifest's new layers that begin within the old catalog's reach. If one is lost the replica keeps its catalog, says so,
and follows the archived log where the safekeepers' is gone. Then it adopts or takes over as above. Tests, both seen to fail before:
`a_replica_whose_log_was_trimmed_keeps_the_last_copy`, `a_replica_that_misses_a_layer_of_its_own_makes_the_last_copy_again`.
**A rebuild over an old directory therefore waits for those reads**, usually of a few layers. A replica that cannot catch up, since its disk is too small or the archive is lost as well, tries again
until the object is back, the bound is raised or the directory is emptied.

**Checked independently** a third time, for rebuilds that now stall. In each case the follower was down until the safekeepers had trimmed. It came up, and the table had all its rows:

- after more than the retention, from a store that took 300 to 900 ms and failed 15% of requests while compactions ran, also with each of its layer files cut short;
- after more than the retention with an image lost, which it made again and put back;
- with its next change layer lost, which it never had. It followed the archive, took over after 30 s, and the status cleared;
- with that layer lost and a restore in between.

A layer that expires between the manifest and its read was not forced, and a disk that is too small was not run.

**Open, as C30: the check stalls a replica that can make nothing.** If the archive no longer reaches back to it, and its files cannot make the lost layer, it tries again for ever,
with the object named in its status. That was seen with its next change layer lost together with that layer's log, and with a single image lost after more than the retention,
the changes beneath it being gone from the directory. An emptied replica comes up beside it, and so does this one on a6a0212 or once its directory is emptied.
`storage/replica_waits_for_a_layer_it_cannot_make` shows both. No fix was tried. One would rebuild once the archive has a gap for certain and the directory holds
no part of what is lost; a mistake in either deletes a last copy.

**Left**, by reading. Only the files that the new manifest names are kept if the catalog is damaged, or is from before a restore. Nor does a replica stand in for an image
from beyond its reach, which matters if it was down for longer than the retention and the table has not changed since.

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
or damaged, and the uploader's disk was emptied or left. Every round ended with all rows. Not tried: a follower that must rebuild because its log has been trimmed.
By reading, that one still lets its own layers go unchecked.

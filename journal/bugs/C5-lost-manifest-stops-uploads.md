# C5: a lost or damaged manifest stopped all uploads

**How it showed.** The uploader repeated its conditional write for ever, with no pause and no problem in the status.

**Cause.** "Not found" was read as "unchanged", and nobody wrote a manifest again.

**Fix.** The loss ends the uploader's turn and is reported. The uploader writes its own copy again, or the follower does if the
uploader is not up for 3 s. It first shows that this loses nothing: the bucket is the cluster's own (or L13 would be worse) and
not of a later epoch, no later generation has a layer there, all that the manifest names is there or is uploaded from its disk,
and the safekeepers have not trimmed the log after it. Revision and generation leap by 2²⁰, past any that it has not seen. A
replica that had a later manifest rebuilds. An intact manifest of another format is never replaced.

**Test.** `bucket/manifests`: `a_lost_or_damaged_manifest_and_head_are_written_again`,
`the_follower_writes_the_manifest_again_if_the_uploader_is_lost_with_it`.

**Cost.** None until a manifest is lost. A lost list of a large manifest was written again only by a process that had read it. After a restart, the manifest now counts as damaged, and is written
again from the catalog. The unit test of large manifests covers that, and no test on a cluster does.

A first version took three wrong checksums for damage. A store whose reads lie would then have had an intact manifest replaced, so
it takes the same wrong bytes three times. The head and a cut (C6) are judged in the same way.

**Checked independently.** Each shard's manifest was deleted and emptied in turn. Two holes were mended. An uploader that had
claimed and not yet published took its own new layers for a later uploader's, and stalled for good; it now notes its claim in its
catalog (`a_manifest_that_is_lost_just_after_a_claim_is_written_again`). With all of `pages/` lost and no safekeeper up, an
*earlier* uploader put its manifest back, and the cluster did not come up; a replica now waits 3 s, and leaves it to one that has a
later manifest (`an_earlier_uploader_does_not_put_its_manifest_in_place_of_a_later_one`). The last uploader also writes it when a
layer is lost besides, and leaves that to the repair of L4.

**Checked independently, again.** With `pages/` lost, no safekeeper up and the later uploader down, the earlier one still put its manifest
back. When neither the safekeepers nor a layer can show that it is the last, it now waits until the other replicas answer, if need be from an
empty directory (`an_earlier_uploader_that_is_alone_waits_for_the_later_one`). `…_if_the_uploader_is_lost_with_it` passes on a6a0212 too, and stays to
guard what worked. `the_follower_writes_the_manifest_again_while_the_uploader_stays_away` fails there.

**Checked independently, a third time.** `pages/`, the safekeepers' disks and the later uploader's directory were all lost, with 50,000 rows that the
earlier uploader had never seen. It waited, and said for whom. It wrote its manifest 15 s after the other was started empty, and `restore` gave every row from the log.

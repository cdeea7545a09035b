# L13: a store on an empty directory lost commits

**How it showed.** The store started once without its volume, and took a round's layers and log. When the volume was back the
manifest named them, and the safekeepers trimmed.

**Cause.** Nothing told the cluster's bucket from any other directory, and a manifest's write waited through the change.

**Fix.** An answer counts only from a bucket that has the cluster's deed (W9). The local store looks for it before and after each
request, and otherwise answers 403 and says why in its status. For any other store the client looks before a change, and again
after each answer but bytes whose checksum it knows. `up` refuses at once. A round whose manifest is missing, or has another version, is
given up and uploaded again.

**Test.** `bucket/owners`: `a_store_on_an_empty_directory_takes_nothing`, and a unit test in `node/src/guarded.rs` for an outside
store.

**Cost.** The local store looks at one file twice for each request. With an outside store a write, a listing and a
"not found" take one more round trip, or two after a second without any; requests at the same time share them. An outside store that is exchanged twice between a write and the
look after it gives the very answers of one that took the write and then lost the object. So it is handled as that, by L4 to L6: no copy is given up until the object has been read back.

**Checked independently.** The directory was exchanged for an empty one eight times under a running store, with two shards,
compactions and sweeps. The store was also started on an older copy of its own bucket, which took four objects before the manifest
gave it away. Each time all rows then came back from the bucket alone. A handover with an outside store down did not wait. With an
outside store that takes 2 to 5 s a request, on a loaded machine, one run each: a first start took 51 s against 12 s on a6a0212, a
checkpoint 57 s against 19, `down` 15 against 5, and `up` 22 against 5. That is after reads had stopped looking before they ask, and
a new cluster's checks were made to go at once.

**An older copy of its own bucket** has the deed, and is noticed only by its manifest. Two things went wrong beside one. Both tests are in `bucket/forks`, and fail on 8ccbaf1. These mends have not been checked independently.

- An emptied replica claimed the old manifest at each attempt to start, until its revision had passed the true one. The other replica then rebuilt from it, and gave up the last copy of all that the safekeepers had trimmed.
  Now a replica claims nothing that the log does not lead on from, and none goes back to an earlier manifest unless the safekeepers give the log from there (`no_replica_goes_back_to_an_older_copy_whose_log_has_been_trimmed`).
- `down` took the pageservers' word for where the bucket ends, left a gap, and said that all was there. It now reads the manifest while it archives, and fills the gap or says that it cannot
  (`a_clean_stop_does_not_take_an_older_copy_for_the_bucket`).

Only the pageservers' disks remember that the bucket was further on, and the safekeepers only that they have trimmed. With all of those lost, an older copy cannot be told from the bucket of that day.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** The store ran on an empty directory and on an older copy under writes, while pageservers and primaries restarted. It held. For an idle cluster see [L20](L20-an-idle-uploader-in-another-bucket.md).

## A manifest that is lost with every disk

**Found by** reading. `storage/lost_manifest_is_not_rebuilt` shows it on 1669b5b: one small object was missing, every row was in the bucket, and `restore` could only refuse.

| Option | |
|---|---|
| Rebuild it from a listing | A name does not say whether a layer was published, or given up by a restore, and an image's parts in the lake are tied together only by the manifest |
| Put it in the sweep's note | That is written at just the right time, but must fit the reserve of a full store ([B72](B72-a-full-store-deletes-nothing.md)) |
| A spare, `pages/N/spare` | Built. An earlier manifest and the log make the same pages, so it is written only at a takeover, and when the manifest lets go of something |

`restore`, and `up` after a clean stop, read the spare in place of a manifest that is missing or damaged. It passes the checks of any earlier manifest, and the log must lead from it to the end of every run and layer.
It is then written as a replica would write a lost one. It was first under `epochs/`, where three tests rightly expect nothing.

**Cost.** One staged write, about 16 times in a retention and after each merge. Earlier releases ignore the object.

**Left.** With the spare lost too, or if the uploader died between a deletion and the spare's write, `restore` refuses as before. No sweep waits for the spare, since a full store must delete. `storage/manifest_is_lost_with_its_spare` is the expected failure.

**A test that changed.** `a_restore_does_not_take_a_lost_manifest_or_record_for_an_empty_one` loses the spare too, since its loss could otherwise be mended. It requires the same.

## A list that is lost with every disk

A manifest of more than about 8,000 stripes keeps its layers in lists, which its spare shares. So a large shard still hung on single small objects. On 0d2f2c1, `restore` refused a cluster of 9,000 sequences for one missing list.

**Fix.** Each list is written twice, side by side, the second under `pages/N/list-spares/`. A reader takes that if the first is missing or damaged. The uploader writes either again, which also gives an earlier release's lists their spares, and sweeps both.

**Cost.** The lists' bytes twice, and one more listing for each sweep and each search for losses. Earlier releases ignore the spares, and do not sweep them. A backup has its lists in its index already.

**Tests.** `storage/lost_list_of_a_manifest_stops_a_restore`, which fails on 0d2f2c1. The unit test of large manifests now loses both copies where it lost the one, and also each copy alone.

**What stays open** takes both copies of one object and every disk. A third copy would only move the line. Rebuilding from a listing was weighed again, and not built: a layer that was never published,
or that a restore gave up, has a name and contents like any other's, and the checksums that tie a table's parts to the lake are in the manifest alone. A wrong choice would serve another history's rows, where a refusal loses no object.

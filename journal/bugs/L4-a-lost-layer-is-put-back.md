# L4: a lost layer was never noticed or put back

**How it showed.** One object under `pages/` was deleted while both replicas had the file. `verify` passed and the status was clean. With the
directories emptied, as the runbook then allows, no primary could boot. Eviction did the same unasked.

**Cause.** Only tables' images were scrubbed, a failed download told nobody, and nothing uploaded a published layer twice.

**Fix.** [`repair`](../../crates/pages/pageserver/src/repair/README.md). The uploader compares listings with the manifest and scrubs every kind of layer.
A loss is in the status, and any replica that has the file writes it again. Eviction reads the object back before it removes the file.
Lists of the manifest come back from memory. Archived log is read back before the safekeepers may trim it, and copied from them again if it is lost.
`verify` lists the bucket, and fails with the name of what is missing. If the store does not answer within 30 s of the comparison's end, it says so, and since [B32](B32-lost-iceberg-metadata.md) it fails.

**Tests.** `pageservers/losses`: `layers_of_every_kind_are_put_back_though_nobody_reads_them`, `a_layer_that_is_damaged_in_the_bucket_is_not_evicted`,
`a_loss_that_nobody_can_mend_is_named_and_fails_verify`, `archived_log_is_put_back_from_the_safekeepers`. For lists, the unit test of a large manifest.

**A test that changed.** `a_layer_damaged_in_the_bucket_is_an_error_that_names_it` expected the error while the other replica had the layers, which now
puts them back. That replica is now down until the error has been seen, and the test also requires the repair.

**Cost**, not measured. One more read of an object for each eviction, of all archived log, and of one layer in each cut interval. Three listings every 10 s,
or fewer for a large bucket. The safekeepers trim a few requests later. While the store is away nothing is evicted, so with a full cache ingest waits
after 3/16 of `--pageserver-disk` in new layers, where it had all of it. No format or protocol changed.

**Left.** An object that is lost after the last replica has checked and evicted it is only named. Change layers are not made again from the archived log.

**Checked independently.** A script removed, cut short or flipped a bit in objects of random kinds (changes, images, snapshots, skeletons, Parquet, deletion vectors, log):
while idle, under writes, across a restart of both replicas, before an adoption and before a takeover. Once `verify` passed it emptied the pageservers, and compared rows and indexes.
In some 30 rounds, half of them with two shards, 24 MB of disk and a retention of 8 s, no row was lost. That, and reading, found two holes:

- `verify` only listed the bucket, so it passed with an object that was damaged or cut short, and the runbook then lets the last copy go. It now reads every layer and the newest
  images' data files, and `checkpoint --compact` does the same and mends what it finds. **Each therefore costs one read of all that the manifests name.**
  Test: `verify_fails_for_damage_that_no_read_meets_until_compacting_has_mended_it`.
- After each takeover the last 1 GiB of archived log was read again, run by run, and nothing was trimmed meanwhile: minutes to hours on a slow store. The check now begins where the
  safekeepers were last told to trim, and reads eight runs at a time. Test: `trimming_does_not_wait_for_old_log_to_be_read_again_after_a_takeover`.

**Checked independently, again.** With two shards, a retention of 15 s, writes and continual compaction, `verify` ran 82 times and took no replaced layer for a lost one.

The mend of trimming was checked independently, by reading alone: the safekeepers are told only of log that has been read back, so beginning there skips none that was not. A run that is damaged
after its check is not looked at again, with or without a takeover.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** Up to 20 random objects under `pages/`, `lake/` and `epochs/swept/` were removed at once. Once `verify` had passed, all pageservers were emptied. It held.

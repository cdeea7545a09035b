# B48: an unreadable layer or data file held up compaction

**How it showed.** In the check of [B32](B32-lost-iceberg-metadata.md), on 32f7df6. In `columnar/unreadable_layer_holds_up_compaction` the store answers every read of one layer with an error.
`checkpoint --compact` had not returned after 45 s, though the status named the object. With `DATA=1`, for a table's data file, it was the same. With a layer that is damaged and can be read, it returned.

**Cause.** `Bucket::get` and `Lake::fetch_uncached` ask again after any error but "not found", so `repair::confirm` never calls such an object lost.

**Fix.** Each read counts its errors. While a step of `checkpoint --compact` waits, the uploader watches the oldest read that has had one, and asks the store about `lake/head` twice a second.
After twenty answers in a row, between three of which that read was refused again, the command fails with a sentence that names the object.

B32's rule goes by time alone, and would condemn a large layer that is only slow. Here a read that is slow has no errors, an error that took 30 s may be a timeout and does not count, and an outage begins the count anew.

**Tests.** `bucket/unreadable`: `compaction_ends_and_names_an_unreadable_layer` and `…_data_file`. On c7821d9 neither had ended after 70 s. The script passes. Compaction succeeds once the object can be read again.

**Cost.** Two small requests a second, while a compaction waits beside a read that has failed. No format changes.

**Limits.** The object is not called lost, so that a refused permission cannot have every layer written again. Reads that only the publisher's process makes are not watched.

**Checked independently.** An unreadable snapshot was named in 14 s, and unreadable log or Iceberg metadata did not hold compaction up. But with a deletion vector or a cut it had not returned after 50 s.
Those reads give up, and the step was asked for again before the watch could end. A step that fails now reads again what the store last refused, under the watch.
`compaction_ends_and_names_an_unreadable_deletion_vector` is the test.

**That mend was checked independently.** With two shards of two replicas, and deletes going on, an unreadable deletion vector was named in 39 s. On pageservers with new disks, an unreadable skeleton was named in 23 s.
With every cut unreadable, compaction succeeded, also on new disks. Each time it succeeded once the objects were back, and `verify` agreed.

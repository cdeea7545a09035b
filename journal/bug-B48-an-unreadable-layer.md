# B48: an unreadable layer or data file holds up compaction (open)

**How it showed.** In the check of [B32](bug-B32-lost-iceberg-metadata.md), on 32f7df6. In `columnar/unreadable_layer_holds_up_compaction` the store answers every read of one layer with an error.
`checkpoint --compact` had not returned after 45 s, though the status named the object. With `DATA=1`, for a table's data file, it was the same. With a layer that is damaged and can be read, it returned.

**Cause.** `Bucket::get` and `Lake::fetch_uncached` ask again after any error but "not found", so `repair::confirm` never calls such an object lost.

**No fix was tried.** B32's rule for metadata goes by time. Layers are large and are read many at once, so it would condemn those that are only slow.
A rule for them would count an object's errors while the store answers other requests, and must not take a refused permission for the loss of every layer.

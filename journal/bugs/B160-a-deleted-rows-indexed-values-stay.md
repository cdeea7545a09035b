# B160: a deleted row's indexed values stayed in the bucket

**Found by** independent testing of the storage.

**How it showed.** After `VACUUM`, three compactions and six retentions, an object still had the value of a deleted row's `UNIQUE` column.

**Cause.** Small indexes share a layer of images, which stayed whole while a quarter of it was current.

**Fix.** `checkpoint --compact` also images the stripes that share a layer with pages that are outdated, dropped or about to be imaged (`imaging/choice.rs`). The layer then expires.
Those stripes get layers of their own. At first they shared them with the changed ones again, so that every compaction would have written all the catalogs anew.

**Cost.** A compaction writes up to 16 MB of pages more for each shared layer in which something has changed. Imaging that nobody asked for is as before.

**Test.** `tests/bugs/storage/deleted_row_stays_in_the_bucket.sh`, which fails without the fix.

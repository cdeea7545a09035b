# B24: a lost deletion vector was not mended

**How it showed.** The bucket lost a vector of a table that went on changing. A query node that started afterwards could not read the table, though its pages were whole.

**Cause.** The stripe was imaged again, but rows had ended since, so the image could not enter without the vector. A table is written anew after two failures in a row.
One that is held back is offered no image, so its next job succeeded, and the count never passed one.
By reading there was a second cause, which a test then showed: a lost vector of an image's own file was no reason to image a stripe at all.

**Fix.** An object that is lost for certain has the table written anew at the first failure. The vectors of an image's files count as those of other files do.

**Test.** `promises/lost_deletion_vector_is_never_mended`, and in `images/losses`: `a_lost_deletion_vector_is_mended_while_its_table_keeps_changing` and
`an_images_lost_deletion_vector_is_mended_though_its_table_is_left_alone`. All three fail without the fix. With a lost data file or image in the vector's place, the script's table was read again after 12 s.

**Cost.** A table is written anew even if the object is put back a moment later.

**Checked independently**, with the promise check's `lost_data_file` and `lost_deletion_vector` (seed 300601). All seven losses were mended or never met, but one took 53 s, which is [B31](B31-a-lost-file-waits-for-two-cuts.md).

**`verify` passed** while only caches had such a vector, or a file that was in no image yet, and the runbook then lets the directories go. It now reads those of the newest cut from the bucket too, and
`checkpoint --compact`, which it advises, replaces them. That costs it one more read of each. Test, seen to fail before: `verify_fails_for_a_file_of_the_cut_that_only_caches_have`.

**Checked independently.** The script passes. `verify` passed 68 times in a row beside writes, truncations, drops and compactions, with two shards and a retention of 4 s, and no node reported a problem.
It failed once all vectors were deleted, and once all files outside images were, in plain, partitioned, inherited, toasted and columnless tables, and passed after `checkpoint --compact`.
It did not read Iceberg's metadata, which is [B32](B32-lost-iceberg-metadata.md).

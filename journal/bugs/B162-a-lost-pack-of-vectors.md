# B162: a lost `.vectors` object failed reads while nothing was written

**Found by** independent testing of the known issues.

**How it showed.** A query node with an empty disk could not read the table for over 75 s.

**Cause.** It read each deletion vector only from that object, though a Puffin file has a copy for other engines.

**Fix.** It reads the copy if the object is lost (`lake/src/reader.rs`). The object itself is still replaced only as its stripes are imaged again, which `checkpoint --compact` does at once.

**Cost.** None until one is lost.

**Test.** `tests/bugs/admitted/lost_vectors_object_is_not_mended_while_idle.sh`, which fails without the fix. Its first read is now answered.

# S5: one unsigned request took the local store's memory

**How it showed.** An unsigned POST with a form of 1,200 MB left the store with as much resident.

**Cause.** The S3 library keeps a whole form in memory before it checks access.

**Fix.** The store refuses a POST with a form before the library sees it.

**Test.** `a_strangers_form_is_refused_before_it_is_read`, in the store's `s3`.

**Cost.** The local store takes no uploads by form. Tidemark makes none.

**Checked independently.** 58 requests that announced 4 GB, whole or in chunks: forms in other spellings and methods, bodies of XML, and wrong
signatures of each kind under the right access key. The store took at most 3 MB of any, and its peak was 42 MB. The test fails without the fix.

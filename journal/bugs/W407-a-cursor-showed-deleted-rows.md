# W407: a replica's cursor showed deleted rows

**How it showed.** An index-only scan on a replica returned 32 rows for 16. The others had been deleted before it began.

**Cause.** It stood on a leaf whose dead entries a split moved right. A vacuum removed them there, and called their heap pages all-visible. Redo waits only for the pins of leaves that it changes.

**Fix.** After the split of a leaf, the replay waits for that leaf's pins, or cancels their holders.

**Test.** `replicas/cursor_shows_deleted_rows`.

# L330: `WHERE CURRENT OF` deleted other partitions' rows beside an old transaction (mended)

**How it showed.** A check by someone who had not written `newest.c`, ten minutes after it came. No release had it.

**Cause.** A scan that stops after its one row left that row in its slot. PostgreSQL takes every scan with a row in its slot for the cursor's current one.

**Fix.** The scan ends as PostgreSQL's own does. The same reading found that a rule's statements share one snapshot, and so can see a key twice. Their scans are now left alone.

**Test.** `primary/current_of_beside_an_old_transaction.sh`, and for rules `gateway`: `savepoints::a_lookup_by_key_passes_over_old_versions_and_misses_no_row`.

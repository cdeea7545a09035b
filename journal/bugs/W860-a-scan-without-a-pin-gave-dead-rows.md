# W860: an index-only scan of a GiST or SP-GiST index gave dead rows

**Found by** reading the other kinds of index for W716's mistake.

**How it showed.** A cursor gave 48 rows of a table with 16 after a plain `VACUUM`, on the primary as on a replica.

**Cause.** It is PostgreSQL's own, in 15 and 18. These scans copy a leaf's entries and keep no pin, so no vacuum waits for them. Waiting for pins in the replay, as the report on W716 proposed, would do nothing here.

**Fix.** `indexonly.c` passes an entry on only if its row is known to be visible. Either its page is all-visible and the index has not been vacuumed since the transaction's first such scan, or the table says so.
Taking `amcanreturn` away from both kinds would have been shorter, and would have read the table for every row. The map page's LSN in place of a counter would have rested on how a pageserver rebuilds it.

**Test.** `replicas/unguarded_index_shows_dead_rows`, which fails on 6473b158.

**Cost.** Such a scan pins the map's page for each entry, and looks a visible row up twice if its page is not all-visible. Not measured.

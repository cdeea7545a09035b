# W716: an index-only scan on a replica gave dead rows

**Found by** independent testing of the read replicas.

**How it showed.** A cursor over an index-only scan gave 312 rows of a table with 16. The others had been rolled back, or deleted before it began. A stock standby does the same.

**Cause.** A scan copies a leaf's entries, keeps the leaf pinned, and asks only the visibility map. The fix of W407 listed the records that wait for that pin, and had only the split.
An insert that makes room on a leaf also takes entries off it. The vacuum then logs nothing for that leaf, and calls the rows' pages all-visible.

**Fix.** The list now names the B-tree's records that need no wait, and every other waits for the leaf's pins.

The report held that the split, the deletion and the vacuum were all. They are all that take entries off a leaf, but the entries can also stay while their rows go.
A `DROP INDEX CONCURRENTLY` that is cancelled in its second wait leaves an index that no vacuum looks at, and it has waited for no replica's cursor.
So the rule of [W860](W860-a-scan-without-a-pin-gave-dead-rows.md) covers a replica's B-trees too: after a page of the table has been called all-visible, a transaction's scans look each entry up in the table.
That rule cannot replace the wait. It runs before the executor asks the map, and only the pin closes that gap without a look at the table for every row of a page that is not all-visible.

At first the vacuums before a transaction's first scan counted as harmless. Independent testing declared a cursor, and fetched only after the drop and the vacuum. On a replica they now count from the transaction's first request, in its parallel workers too.

**Tests.** `replicas/index_only_scan_shows_dead_rows`. For the cancelled drop, `replicas/unguarded_index_shows_dead_rows` and `replicas/late_index_only_scan_shows_dead_rows`.

**Cost.** A cursor that rests on a leaf gets 40001 in more cases, and holds the replay up for the delay first. A transaction's index-only scans of a table read that table once it has been vacuumed. Not measured.

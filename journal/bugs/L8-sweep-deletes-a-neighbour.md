# L8: a sweep deleted a neighbour's files

**How it showed.** A second cluster at the first one's prefix plus `/lake` was accepted, and the first one's sweep deleted its
Parquet.

**Cause.** The sweeps judged objects by the last part of their names. So did the listing of the archived log.

**Fix.** A new cluster refuses a prefix inside another's `lake/`, `log/`, `pages/` or `epochs/`, and one whose own such
directories hold anything. For neighbours that exist, the lake keeps every key that has one of those names further down, and
layers, lists and log count only at their own depth.

**Test.** `bucket/owners`: `a_prefix_among_another_clusters_objects_is_refused`,
`a_sweep_spares_a_neighbour_that_is_below_its_prefix`.

**Cost.** A few more requests when a cluster is created.

**Checked independently.** Clusters of a6a0212 were made at `log`, `pages/0`, `pages/0/1` and `lake/cuts` below one of this version,
which then compacted, swept and was restored. Each came back from its objects alone. A new cluster whose `lake/` would have been an
existing one's prefix was refused. Nothing was found.

**Checked independently, again.** Fourteen files with names like a neighbour's, also below `epochs/swept/`, `epochs/expired/` and `pages/N/lists/`, outlasted sweeps and a restore.

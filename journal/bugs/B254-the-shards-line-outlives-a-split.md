# B254: the `shards = N` of a restore outlives a split, and `deploy prepare` takes a layout that lacks a shard

**Found by** independent testing of the restore's fixes. It came with C69's fix. 0d2f2c1 prints no such line here, and refuses that layout.

**How it shows.** Every `restore --config` says to put `shards = N` in the layout. After a later split, each `prepare` sets the count back, and accepts a layout with no pageserver for the new shards. With a right layout no harm was seen.

**Cause.** `Layout::apply` in `deploy/layout.rs` applies the line on every run, and not only when the epoch changes.

**Fix.** `prepare` remembers the pair of `epoch` and `shards` that it has applied, and applies none twice. Going by the epoch alone would ignore a line that was forgotten at first and added later.

**Test.** `tests/bugs/upkeep/shards_line_outlives_a_split.sh`, which failed before.

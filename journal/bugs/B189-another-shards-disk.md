# B189: `restore` passes a lost layer for another shard's disk

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** Shard 1 had lost a layer and both disks. `restore` exited 0 without `--accept-losses`, and `up` had no answer in 20 s.

**Cause.** `has_pages` asks neither for the shard nor for the layer.

**Fix.** A loss is passed only if a pageserver of that shard has the layer's file, or files from before it. Every loss is judged, where only the first five were.

The first fix asked only for a directory in that shard. Independent testing passed it with a pageserver that had been started on an empty one: `tests/bugs/rescue/restore_passes_a_lost_layer_for_a_blank_pageserver.sh`.

**Test.** `tests/bugs/tools/restore_passes_a_lost_layer_for_another_shards_disk.sh`. It failed before the fix.

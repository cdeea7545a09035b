# B189: `restore` passes a lost layer for another shard's disk

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** Shard 1 had lost a layer and both disks. `restore` exited 0 without `--accept-losses`, and `up` had no answer in 20 s.

**Cause, by reading.** `has_pages` asks neither for the shard nor for the layer.

**Open.** No fix has been tried. One to try: ask for both.

**Test.** `tests/bugs/tools/restore_passes_a_lost_layer_for_another_shards_disk.sh`, expected to fail.

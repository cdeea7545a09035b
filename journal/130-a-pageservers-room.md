# A pageserver's room

## Ingest waited for evictions

**Problem.** At 40,000 writes a second, with a slow store and `--pageserver-disk 8GiB`, ingest stopped for seconds at a time, and queries failed. The status blamed layers that were not in the bucket yet, and so did our first guess.

**Cause.** On a slow store, layers were kept up to `Room::in_use`, which left ingest a quarter of the overdraft. A bound of over 5.4 GiB has no overdraft. So eviction began at the very size at which ingest stops,
and each eviction first waits for the store to show the layer whole.

**Fix.** On a slow store, eviction begins 3/32 of the bound earlier, which is 768 MB of 8 GiB. Letting ingest go past the bound, as it may under a small one, would have ended the waits too, and the bound with them.

| A model at a fortieth of the size: 200 MB, built with no overdraft, 1 MB a second, the store at 2 to 5 s | Samples in which ingest waited |
|---|--:|
| Before | 60 of 147 |
| After | 10 of 148 |

The rest may be images: a stripe's 64 MB was not scaled, and the model's margin is 19 MB. That was not checked, and the run at 40,000 has not been repeated.

## The bound comes from the file system

The default was 16 GiB, whatever the disk. A share of the file system's *size* would let a store's outage fill a disk that is mostly others'. So it is two thirds of what is free at the start, with the
pageserver's own layers counted as free, and shared among the pageservers of one host. It is never under 16 GiB, so no cluster gets less than it had.

That the pages do not fit is a field of the status, and not a node's `problem`: it lasts, and a node reports only one problem.

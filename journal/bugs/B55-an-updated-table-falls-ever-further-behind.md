# B55: an updated table falls ever further behind

Open. The cause is known, and one fix was tried and not kept. [C39](C39-a-read-of-the-past-has-no-time-limit.md), which the same run showed, is mended.

**How it showed.** The promise check with `--seed 290603 --slow-store --small-disk --bulk 1000000 --only bulk_update --minutes 6`. After the first updates of a million rows, `latest` gives the table within a few seconds.
After the tenth or eleventh it fails with 57P03, "it is still taking in a large change", for two minutes (P7). No answer was wrong, and no process crashed.

| Code | Load | Seconds until the table was read, after the last four updates | Broken |
|---|--:|---|---|
| c7821d9 | 110 to 134 | 3, 38, 59, over 124 | P7; P86 (C39) |
| 25df760 | 13 to 102 | 10, 7, 22, over 125 | P7; P42 once |
| That with C39's fix and tracing, a debug build | about 100 | 8, 50, 40, 121 | |
| That with C39's fix and the attempt below | 115 to 172 | 4, 31, 19, over 120 | P7; P42 four times |

So at that stage **a bystander's `latest` can be refused too** (P42). The messages that were read have the node 28 and 80 kB of log behind for 5 to 8 s, and on 25df760 ingest logged no wait. The traced run did not show this. It is now [B62](B62-a-step-waits-for-catalog-pages.md).

**Cause.** Traced with a build that logged each leap, difference, fetch and eviction.

- The table's cuts fall behind, so its stripes get few new images. Once updates reuse old pages, one stripe has changes in most layers, and a read of it asks for them all.
  Those had over 1 GB, and published layers have about 0.8 GB less what is unpublished. So the layers evict each other, and in the last wait one replica fetched the same layers of 105 MB two and three times.
- A layer is evicted only after it has been read back from the bucket, and with 4 GB of memory there is room to check one large layer at a time. Fetches wait for that. The leaps' own waited up to 11 s, and then 3 to 6 s for the store.
- Reads of the past, and by reading the publisher, ask for other layers meanwhile, and share the four turns for large pieces with the leap.
- `latest` needs the leap that is under way and then the next. In the last wait those took 68 and 61 s, for 13,196 and 62,732 blocks.

**The fixes of B38 and B39.** The two minutes were spent inside those two leaps, and no leap failed, so condensing a tail (B39) is not the cause. The eviction and the fetching above are older than B38's fix.
By reading, that fix adds to the wait, since ingest may now overdraw a disk whose fetches wait for room. Undoing it would have ingest wait instead, for all tables, which is worse.
How much it adds was not measured: a run without it was stopped after six updates, at a load of 200. The slowing of bulk writers was not taken out in any run.

**An attempt that was not kept.** On a crowded disk, a difference that had to fetch first waited up to 30 s for the large leaps that had begun after its own start.
A test showed that it gave way. The seed failed all the same, as the last row says, so the leap seems to need too many layers by itself.

**What is left to try.** Keep a leap's layers until it ends, which gives up the bound on the disk. Image such a stripe without waiting for a cut. Fetch only the part of a layer that a stripe has.
A larger `--pageserver-disk` should avoid it, but that was not run.

**Script.** `promises/updated_table_falls_ever_further_behind` has 180 s in all, so it has a fifth of the layers, no room to keep them, and a store of 20 to 25 s.
On 25df760 it failed as expected, in its one run. Before its last changes, with a store of 7 to 9 s, the table was read after 50 s. So it is a likeness, and the seed is the case to mend.

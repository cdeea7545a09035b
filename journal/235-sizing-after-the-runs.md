# Sizing, after the runs

[216](216-sizing-for-12-tb.md) derived [docs/sizing.md](../docs/sizing.md) from 4 GB of real rows. This checks it against [232](232-real-rows-at-three-sizes.md) and [234](234-a-thin-terabyte-and-4000-sparse-rounds.md). Figures that are not listed stand as derived there.

| Figure | Was | Measured | Now |
|---|---|---|---|
| **Query nodes** | 2 or more | The job's analysts took 4.3 cores at 49 GB, where [kept totals no longer fit](233-kept-totals-end-near-20-gb.md) | In a straight line 1,050 cores, or 33 nodes. That is hopeful: some totals were still kept, and four nodes have given at most 2.8 times one. Two are for the short queries alone |
| A pageserver's disk | 54% | 54% of real rows after compaction, and 62% under the job | 0.93 TB a shard. A pageserver takes at most half of its volume, not the two thirds that 216 counted on, so **2 TB** for 1.5 |
| Its memory | 0.8 to 1.4 GB | 2.2 GB on real rows, about 2.6 on a thin table, 1.4 on the sparse one | The same machine. No run had both the stripes and the images of 1.5 TB on a shard |
| The bucket's present | 19% | 19, 20 and 20% at the three sizes | 2.4 TB |
| Objects written | 20 a second | 18 at 49 GB, four fifths of them Puffin files, beside 9 reads | The same |
| History | 20 MB/s at the peak | 6 to 8.5 MB/s at an eighth of the peak, at all three sizes, but a retention of two minutes makes images early | The same, and it may be low |
| `verify` | 49 billion rows | A booking takes 173 bytes with its indexes, so 69 billion | 4.6 hours |

# Twelve sparse terabytes on eight shards

[119](119-change-layers-merged-by-key.md) had run one shard of the eight. This is `bench-size sparse=12TB --rounds 400 -- --shards 8 --safekeepers 1`: 179,000 stripes of one row, 400 rounds of 8,000 scattered updates,
and then two minutes of 800 a second with a store of 2 to 5 s. Single runs of development builds, at a load of 110 to 170. Every row was checked in both views.

## What it showed

A round cost the first pageserver 0.8 s of CPU for a thousand updates of its own, and each other one half of that. Profiles had three places that went through all stripes of all shards.

| Found | Now |
|---|---|
| To find images, the first shard indexed all eight manifests, change layers too, and sorted the lake's files by stripe once for each | It indexes images alone, and sorts for the stripes that have one |
| Each shard sorted the lake's files by every stripe, and then kept an eighth | It sorts for its own |
| 28% of the publisher's time counted deleted rows, by reading up to 8 KB of a bitmap for each stripe's one row | A few rows are looked up. Its own gain was not measured |

| The first pageserver, in rounds | 1 to 100 | to 200 | to 300 | to 400 |
|---|--:|--:|--:|--:|
| CPU-seconds a round, before | 0.79 | 0.79 | 0.79 | 0.93 |
| with the first two changes | 0.40 | 0.38 | 0.46 | 0.48 |
| MB of memory, before | 768 | 829 | 846 | 927 |
| after | 637 | 704 | 798 | 803 |

| In the two minutes | |
|---|--:|
| Commits a second; their p99 | 800; 101 ms |
| Time for which a table was held back | none |
| Objects a minute in the lake; those for its own reads | 56; 15 |
| A recent-data query, median | 48 ms |
| A cold page afterwards | 7.5 s, 0.15 MB |

In the run before the changes that cold page took 20 s, with no whole layer fetched. None of the changes should matter to it, so that is unexplained. The benchmark now counts slices too.

## Not done

- **A day has 8,640 rounds**, which takes about three hours. Memory still grew in these 400, and whether it levels off is not known.
- The table was not imaged, since that takes 20 hours. So the lake had few files, and not 179,000.
- **Each shard writing its part of a cut** is still not built. Here the publisher took 0.3 s of CPU for a round of 10 s, so a sparse table gives no reason for it. Real rows may.
- **[B55](bugs/B55-an-updated-table-falls-ever-further-behind.md)** was not run again. Reading a difference's layers by range would not mend it, by arithmetic: its last leap has 122 tasks, eight at once, so 15 waits for the store, or about the 61 s that it took.

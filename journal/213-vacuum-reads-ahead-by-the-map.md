# Vacuum reads ahead by the visibility map

**Problem.** At 40,000 transactions a second every table is frozen each 83 minutes, PostgreSQL's failsafe comes after 11.1 hours, and writes stop 3.8 hours later. Vacuum had never been timed through the pageservers.

| 450 MB of real rows, 154 MB of indexes, a cache of 64 MB. One run, release build, a load of 65 | Seconds | MB/s |
|---|--:|--:|
| Freezing all of it | 5.1 | 88 |
| Reading all of it, frozen | 2.9 | 154 |
| After 3,000 scattered updates, without the indexes | 3.0 | |

We expected the sequential passes to be the gap. They already read ahead. **The gap was the scattered pages.** Kestrel updates 800 old rows a second, which at 12 TB leaves 4 million pages
unfrozen in each round, or one in 240. PostgreSQL 15 skips to each and waits for it: 0.65 to 0.76 ms a changed page, on loopback at a load of 22. That is 47 of the 83 minutes.
With half a millisecond more for a network, pages are changed faster than they are frozen, and the failsafe does not help, since it skips only indexes and pauses.

| Option | Against |
|---|---|
| Freeze less often | The pages differ each time, so the work for each hour stays. A boot copies more status |
| More workers, or a higher cost limit | One table has one worker, which was waiting |
| A worker that reads the map and warms the cache | A session in each database, and it must keep pace with the vacuum |
| **On a miss, look at the map's page, which the vacuum has pinned, and ask for the next 16** | It repeats PostgreSQL's rule for skipping. A wrong guess only wastes a request |

18 announces these reads by itself, so `shim/c/vacuum.c` is for 15. Its announcements of neighbouring pages now make one request, which was not measured alone.

A thin table of 2 GB, frozen and imaged, with a cache of 16 MB. Random rows are updated, and `VACUUM (FREEZE, VERBOSE)` is timed. Both ran at once, **at a load of 220 to 250**, so trust the counts.
"Before" is a release build, and "after" a development build.

| Rows changed | Pages that vacuum reads | Fetched, before | After | Seconds, before | After |
|--:|--:|--:|--:|--:|--:|
| 1,100, as at 12 TB | 3,169 · 3,295 · 3,109 | 9,604 · 10,493 · 9,528 | 3,255 · 3,372 · 3,182 | 1.92 · 2.19 · 1.44 | 1.01 · 0.58 · 0.56 |
| 9,000, as at the failsafe | 82,803 · 82,956 | 183,436 · 184,605 | 82,756 · 82,862 | 15.8 · 16.6 | 6.4 · 6.2 |
| `DISABLE_PAGE_SKIPPING` | all | | | 18.5 | 18.0 |

The fetches in vain were a surprise: vacuum reads through gaps of under 32 pages, and each such run was taken for the start of a scan.
The test first waited for 36 pages beside a vacuum that stood still, and failed once. The likely cause is that the supervisor stops fetching once the backend's socket is full, at about 25 pages. It now uses single pages.

## What 12 TB needs, by arithmetic

- A round's scattered pages take 47 / 2.6 = 18 minutes, and autovacuum's pauses at most 13 more. A round trip is now shared by 16 changed pages. No run had a network's delay.
- Those and the new rows use a fifth of the cost limit, so no default was changed for size.
- Indexes are passed over while under 2% of the pages, and under 5.6 million rows, have dead line pointers. Kestrel's updates change no indexed column, and should leave few.
  When the pass does come it takes 2 to 4 hours a terabyte, so 4.3 TB on one table would be cut short by the failsafe at a sustained peak. Ids are safe then, but the indexes are never cleaned.
  Stock PostgreSQL has only partitions and a manual `VACUUM (PARALLEL)` for that.

# Change layers merged by key

Paths are under `crates/pages/pageserver/src`. `merging/README.md` has the argument. All figures are single runs of development builds on a machine with a load of 30 to 150, so trust the bytes first, and then the CPU time.

## The problem

A change layer held ten seconds of all of a shard's stripes, was never merged again, and was fetched whole. That suits a round that touches few stripes. Kestrel's touch nearly all. Independent testing found:

| At 7f11d97 | Cause |
|---|---|
| After two minutes of scattered updates, one untouched page fetched 14 layers and 604 MB | A read needs every layer since its stripe's image, whole |
| At 5.7 million manifest entries, a new layer cost 5 s of CPU and 200 MB of writes, and the idle process had 4.2 GB | A layer has an entry, its *share*, for each stripe. Each new layer wrote the whole catalog twice, and built a new `LayerMap` |
| Six stripes are imaged a minute, so 12 TB would take 10 days (an estimate) | An image was the only way to let a change layer go, so every change was imaged for its age |

## Options

Only the last was built. The others are judged by arithmetic.

| Option | Against |
|---|---|
| Image faster | It costs 64 MB for each touched stripe, whatever changed |
| Only read by range | A day has 8,640 layers, so a cold page costs as many requests, and the manifest still grows |
| Levels, each merged into the next | Each byte is uploaded some 30 times |
| The first design: tiers of 16, files that name a range of pages, a `visible` range for each input, journals as layers of their own, a debt for each stripe, an index of two levels | Three new stored formats, and every user of the shares (retention, imaging, eviction, repair) rewritten |
| **Tiers of 8, whose files are ordinary change layers with fewer stripes and a longer span** | The manifest has stripes times the logarithm of the rounds, and not just the files. Merged changes are in the bucket twice for the retention |

The first design took the shares for the fault. Their number was: a stripe is now in at most 7 layers of each of a day's 5 tiers. Keeping them left reads, retention and imaging nearly as they were.
No file has a new format, so old layers are merged and read by range like new ones. Manifest format 4 only adds a kind of layer, and its fields are still known by position.

| The first design had | In its place |
|---|---|
| `visible`, and a merge's progress in the manifest | A share whose span lies within a merged layer's is passed over. What is not yet covered is what is left to do |
| Journals and bitmaps of changed blocks | The round's layer stays for the retention, and its entry shrinks to a stub for each relation |
| An index of two levels | Merged files of 8 MB, whose flat index is small |
| Merging everything | Shares of 2 MB, and rounds with 512 KB a stripe, are left alone. Bulk loads and small hot databases would pay, and gain nothing |

## What each change gained

`make bench-size ARGS="sparse=1536GiB --rounds 400"` is one of 8 shards of 12 TB. It takes all of Kestrel's 800 scattered updates a second, which is eight times its part, and 400 rounds are 67 minutes.

| Sparse, for each round, in rounds | 1 to 100 | to 200 | to 300 | to 400 |
|---|--:|--:|--:|--:|
| MB to the local disk, before | 33 | 95 | 157 | not reached in 20 min |
| after | 2.3 | 2.6 | 2.4 | 2.7 |
| CPU-seconds, before | 1.31 | 3.37 | 5.99 | |
| after | 0.69 | 1.28 | 1.43 | 1.84 |
| MB of memory at the end, before | 1,651 | 2,985 | 4,265 | |
| after | 949 | 1,215 | 1,288 | 1,445 |
| MB uploaded, before | 0.63 | 0.63 | 0.65 | |
| after | 0.99 | 1.14 | 1.01 | 1.17 |

"After" has merging, the catalog in lists and `LayerMap::with` together. A cold page then cost 0.09 MB and 8.3 s, with the store at 2 to 5 s.

| Change | Case | Without | With |
|---|---|--:|--:|
| The catalog in lists, with merging off | As above, MB to the disk in a round, to round 100 | 33 | 1.7 |
| That, `LayerMap::with`, and passing over shares by their blocks | CPU-seconds, likewise | 1.31 | 0.83, but rising from 0.44 to 1.28 |
| Merging | MB of memory at round 100 | 1,436 | 949 |
| Slices, and passing over shares by their blocks | Sparse, 128 GB: an untouched page after two minutes of updates, on an empty disk | 15 layers, 611 MB, 14 s | 1 layer, 5 MB on disk, 4.7 s |
| Images for gain | Thin, 2 GB, 20 updates a second, a retention of 20 s: MB uploaded a minute | 2.95 | 0.51 |
| All | Sparse, 6 TB, `--pageserver-memory 2GB`, every row updated in each of 40 rounds | Stalls in round 34, after 100 refusals for memory | All 40 pass, with 8 refusals |

## What failed

- **The merger fetched its inputs whole.** On a disk of 64 MB the cold page took 14 slices, and beside it the merger fetched 240 MB to write one file of 8. It now reads absent inputs by range too.
- **Merging only what lies above the newest image** looked cheaper. But each share that is left behind keeps its whole file, which by arithmetic stores the retention's changes three to five times.
- **A restore can end inside a merged layer**, whose inputs are gone. So a merged layer's name does not have its end, and the entry is cut. A share can then have no entry left, and would stay due for ever unless the next merge lists it all the same.
- **The random model missed two of four planted bugs**: reading, and merging, past the end that a restore has cut. They need a fixed scenario: four merged rounds, a restore by one, and then rounds on another stripe.

## Images for gain

Images that speed up reads were paid from the changes already. Only the rule of age followed the table's size. It now spares a relation with over 1 GiB of changed stripes, except where a tenth of a stripe has changed.
Smaller ones are imaged as before, since that is cheap and keeps them stored once. The price is that a deleted row's bytes can outlast the retention, until `checkpoint --compact`.

## Next

1. CPU for a round still grew, from 0.7 to 1.8 s. The depth of reads should explain it, and then it levels off, but no profile shows that. Run a day's 8,640 rounds, on 8 shards. Neither has been run, nor thin or real rows at size.
2. `plan`, `needed_layers`, `current` and `candidates` visit every stripe in each round, and `LayerMap::with` and `Root::new` every layer. A filter in each file would spare reads most of their depth.
3. A part of an image has 16 MB of pages, so with real rows it may pass 4 MB by itself. Differences and imaging still fetch change layers whole.
4. Stubs are rounds times relations, so thousands of small tables that all change in each round gain nothing.
5. A lost merged layer is made again only if that gives its checksum. If its inputs are all still listed, the uploader could simply drop it.
6. `excerpt.rs` could go, if slices were kept on disk. So the pageserver has two more mechanisms than it had, and none fewer.

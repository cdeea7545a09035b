# Change layers merged by key

**This is a design. Nothing in it is built or measured.** The figures under "The problem" were measured at 7f11d97, by independent testing. All others are arithmetic.
Paths are under `crates/pages/pageserver/src`.

## The problem

A change layer holds ten seconds of all of a shard's stripes, is never merged again, and is fetched whole. That suits a round that touches few stripes. Kestrel's touch nearly all.

| Measured | Cause |
|---|---|
| After two minutes of scattered updates, one untouched page fetched 14 layers and 604 MB | A read needs every layer since its stripe's image, whole |
| At 5.7 million manifest entries, a new layer cost 5 s of CPU and 200 MB of writes, and the idle process had 4.2 GB | `Layer::stripes` has an entry for each stripe. `Shard::change_layers` writes the whole catalog twice, and builds a new `LayerMap` |
| Six stripes are imaged a minute, so 12 TB would take 10 days (an estimate) | An image is the only way to let a change layer go, so `Urgency::usual` images by age |

The arithmetic below is for one of 8 shards of 12 TB: 24,000 stripes, 96,000 parts of images, and 63 MB of changes a minute, which is 90 GB a day.

## Options

| Option | For | Against |
|---|---|---|
| Image faster | No new format | It costs 64 MB for each touched stripe, whatever changed |
| Only read by range | Small | A day has 8,640 layers, so a cold page costs as many requests, and the manifest still grows |
| Levels: one run in each, merged into the next | About 5 runs for a read | Each byte is uploaded some 30 times. Runs would no longer be stretches of the log, which retention relies on |
| **Tiers: 16 runs become one** | Each byte is uploaded 4 times. A run is a stretch of the log, as a layer is now | Up to 48 places to look for a page |

## What is stored

A **run** is all changes in one stretch of the log, in files of up to 64 MB that each cover a range of pages. A round's layer is a run of tier 0.

| Tier | Log | Bytes | Runs, at most |
|--:|--:|--:|--:|
| 0 | 10 s | 10 MB | 15, and those being merged |
| 1 | 160 s | 170 MB | 15 |
| 2 | 43 min | 2.7 GB | 15 |
| 3 | 11 h | 43 GB | 2 within the retention, and 1 beyond it |

So a day is about 1,500 files, each with one entry in the manifest, where there were 35 million entries.

**What is asked for by time moves out.** A change layer also answers "which records" (`Reader::read_journal`) and "which blocks changed" (`feed/changed.rs`). From a run sorted by key, the second
would scan 43 GB for ten seconds of log, at every read of the past. So the first merge writes a `LayerKind::Journal`: the notes as they are, and for each round a bitmap of changed blocks for each relation.
A round's bitmap is a superset for a position inside it, and a comparison of an unchanged page finds nothing. Journals are joined end to end, and expire by position alone.

**The index gets two levels**, since a flat one is about 0.4 MB for a file. A leaf lists 128 blocks, and the top lists the leaves. The manifest has the top's `Extent`, so no trailer is read.
Each extent has its checksum already, so every byte is still checked against the manifest. A cold page is then three requests in a row, for all runs side by side: tops, leaves, blocks.
That is about 0.5 MB in 150 requests, beside one part of an image. Tier 0 gets the same index, or it alone would cost 150 MB.

Begin without filters: from the store, a block costs no more than a filter would. On the local disk they would save up to 48 decompressions for a page, so measure that first.

## What changes

| File | Change |
|---|---|
| `layer/mod.rs` | `LayerKind::{Merged, Journal}`. `Layer` gets `pages: Range<PageId>` and `top: Extent`. `stripes` is empty for these kinds. `Index` has two levels |
| `layer/writer.rs`, `layer/merge.rs` | `merge_entries` takes a range of pages, and a test for entries to drop. It ends a file at the first page boundary after 64 MB |
| `layer/reader.rs` | `LayerReader` reads from a file or from fetched extents, and can fail with the extents that it lacks |
| `read.rs`, `shard.rs`, `cache.rs` | `ReadError::Absent` names extents. `Reader::gather` goes on past a miss, to name those of all runs. Extents go in a bounded cache in memory. Warming still fetches whole files |
| `manifest.rs` | `Published` gets `visible`: the range of pages, and of the log, for which the file counts. `Manifest` gets one `Debt` for each stripe: bytes in runs since its image, the newest position, the last block |
| `layer_map.rs` | `runs`, oldest first, each an `imbl::OrdMap` from a first page to a file. `StripeLayers::changes` keeps tier 0 alone. `LayerMap::apply(edit)` takes the place of `LayerMap::new` |
| `disk.rs` | The catalog is a root, and the manifest's lists as files of their own (`remote/lists.rs` has the logic). A new own layer writes only the root |
| `merging.rs`, new | A pure choice of the next step, and the uploader's task that runs it |
| `remote/publish.rs` | `next_manifest` takes finished steps, and makes an edit |
| `retention/layers.rs`, `LayerMap::current` | Kept up by edits, since each now visits every stripe in every round |
| `imaging/choice.rs` | `tally` reads the `Debt`. `Urgency::OlderThan` and the two depths go |
| `usage.rs` | Debt beyond the retention, as a share of each table |
| `excerpt.rs` | Goes, if the cache of extents can keep small relations through an outage of the store. Three tests in `pageservers/bounds.rs` decide |
| `restore/`, `repair/` | `of_layers` has the new kinds. A restore narrows `visible`, and rewrites no run. `lineage::has_the_changes_of` and `repair/aside.rs` read `stripes`, and so must keep to tier 0 |

## A merge is a series of small steps

Tier 3 takes seven minutes at 100 MB a second, and 43 GB need not fit the disk twice. So a step merges one range of pages, uploads one file, and moves the start of the inputs' `visible` past that range.
A round publishes the steps that are done. A new uploader carries on from the manifest, and loses at most a round's work. A split of shards can use the same field.

What must stay true, for `model_test.rs` to check with merges, crashes and takeovers at random:

- **For each page, the visible files cover the log with no gap** from its image on. Overlaps are allowed today, and `gather` skips them. But `merge` forbids them among its inputs, and layers of two uploaders do overlap: clip each input as `gather` does.
- **An entry is dropped only if no read from the oldest position on would use it**: it lies beneath an image at or before that position, or before its page's origin. A copied database reads its source's past, so ask `Lifetimes`, as retention does.
- **An input is let go only after the output has been read back** (`are_in_bucket`). After that nothing can make the output again, as with a change layer whose log has expired.
- **A follower fetches outputs and never merges.** It keeps the inputs until it adopts. That triples what it downloads; merging on both replicas would need identical bytes.
- Only published layers are merged. If tier 0 passes 64 runs, `has_backlog` slows bulk writers. No commit waits.

## Images for gain

A stripe is imaged when its debt passes a tenth of its image's bytes, or for the lake's sake as now. The run beyond the retention is rewritten, a range at a time, when half of that range lies beneath images.
So age alone images nothing, and changes that are not imaged stay near a tenth of a table. At 200 bytes an update, 800 scattered updates a second are 14 GB a day, and cost 140 GB of pages imaged: 1.5 stripes a minute.
Indexes with random keys are the open question, since their changes were not counted by kind. `checkpoint --compact` still images everything.

The price is that a deleted row's bytes can stay in the bucket beyond the retention, until their stripe is imaged. The documents must say so, and name `checkpoint --compact`.

## Migration

`MANIFEST_FORMAT` becomes 4, and the new index has a format of its own, both with named fields. Stored lists have `STORAGE_FORMAT` and positional fields, so they need a version too, and today's `Layer` stays as the type that decodes them.
An old change layer is a run of tier 0 with no `top`. It is fetched whole, and ordinary merges use it up, oldest first. Debts are summed from its `stripes` once. No image is rewritten.
That backlog must not count towards the 64. An older replica cannot read format 4, so the uploader writes it only once every replica of the shard says that it can.
`operating/formats.rs` and `make test-upgrade` must read every retained position before, during and after the merges.

## In what order

Each step can land alone.

1. The catalog as a root and lists, and `LayerMap::apply`. No object in the bucket changes. It ends the 5 s and 200 MB for each layer.
2. Format 4, with the index of two levels and reads by range. It ends the 604 MB.
3. Journals, runs and debts, with images still by age. It ends the manifest's growth.
4. Images for gain, and `usage`.

`make bench-size ARGS="sparse=128GB"` shows a cold page's layers and bytes, and a pageserver's memory. To pass a day's rounds in minutes, `ROUND_INTERVAL` and the width of a tier must become settings.

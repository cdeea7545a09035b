# Splitting shards

Paths are under `crates/pages/pageserver/src`, and `split/README.md` has the steps and the argument. All figures are single runs of development builds, on a machine with a load of 110 to 150.

## The problem

The number of shards was fixed when a cluster was made, by default at one, and one shard ends near 1 TB. `tidemark reshard N` had to work under load, rewrite no data,
keep every commit under a second, and survive the death of any node or of the command.

`Stripe::shard` is a remainder, so each new shard has one parent. Whatever a replica derives from committed log is true for ever, so two shards may hold a stripe for a while.
And since [119](119-change-layers-merged-by-key.md) a manifest can list some of a file's stripes.

## Options

Only those in bold were built. The others were judged by argument.

| The child's objects | Against |
|---|---|
| It names the parent's | A sweep must then read its relatives' manifests, and a late deletion is no longer harmless |
| Every stripe that moves is imaged | It rewrites half of the database |
| **It copies them within the store** | Changes are stored once for each part until they are imaged or expire. Tables' images are in the lake, whose sweep reads all manifests already |

| The first design had | In its place | Why |
|---|---|---|
| A record in the bucket with the count and the step | **The first shard's manifest** | Its writer also trims the log and sweeps the lake, so one conditional write fences all three. Restores and backups have it already, and a lost one is put back |
| The command copies, under a hold | **The children copy, with no hold** | The split goes on without the command. A layer that expires meanwhile costs another look at the parent |
| A list of pageservers in the bucket, as for safekeepers | **Each connection is told** | No client waits for the store, and the first shard is in every file |
| A step in which both counts are answered | **None** | A parent refuses as soon as it has narrowed. The new count precedes the refusal, so that costs one round trip |
| One count for the whole of a difference | **Its streams are split where they stand** | A table's difference may take an hour, and the parents would have had to wait for it |
| Children image no table before the split | **They do, and only the owner's image is offered** | A child is then an ordinary shard, but for one test in its retention |
| Doubling | **Any multiple** | It cost nothing |

## Measured

| Case | Seconds for the split | What clients saw |
|---|--:|---|
| `chaos replay plans/190.jsonl --rate 1000`: 2 to 4, then 4 to 8 | 8, 11 | No violation. The longest time without a commit was 0.11 s, and without `latest` 0.23 s |
| The same, before children read the catalogs ahead | 9, 12 | 0.11 s and 2.03 s |
| `plans/191.jsonl`: the same splits, with kills, pauses, old and empty disks and other faults, 16 in all | 8, 11 | No violation |
| `bench-size sparse=12TB --rounds 100 --seconds 200 --reshard 8 -- --shards 4 --safekeepers 1`, a store of 2 to 5 s | 82 | 798 of 800 updates a second, with a p99 of 35 ms. No table was held back |

Clusters made by 7f11d97 and by b658d1e were resumed, split from 2 to 4, and verified now and at a position from before the upgrade.

A sparse table has few bytes, so that time is the store's latency: the four parents had 600 layers in all. With real rows a child copies its indexes, 256 objects at once, and reads each back. That was not run.

## What failed

- **Merging a shard's parts by address** was to keep the order that the shard would have had. The model in `feed/src/streams.rs` refuted that in its first case: a piece spans stripes, so the parts' pieces interleave,
  and a writer would begin a file for each. The parts now come one after another, like any shards.
- **A child had to name no lost object.** But a node goes on naming an object of the lake that it once misread, so after a store that flipped bits the split waited for good (`plans/19002.jsonl`).
  Only the child's own objects count now, and the first shard logs what it waits for.
- **Thinning an image of many small stripes** would have been tidier. But a lost one is made again by its list, and would then be put back with fewer pages under the same name. Its entry stays whole, and the layer map leaves the other stripes out.
- **Counting the children in the trimming is not enough.** An uploader that has been deposed, or has not heard its own write yet, knows no plan. Hence the plan's position.
- **A child's manifest must not tell clients its count.** It may be of an attempt that was given up.

## Left

- No log is trimmed while a child copies. At 16 MB of log a second, half an hour of that is 29 GB on each safekeeper. A child that read the archived log would need no such pause.
- The copies of a split that was given up stay until the next. The first shard could sweep them, by the stale manifest's generation.
- A child reads back its copies, but not the tables' images in the lake. If one is lost unnoticed, and the child has no room for it, the parent's disk had the last copy.
- Shards cannot be joined. Drawn plans have no splits, so that their seeds stay as they were.
- No bug has been planted against the tests in `tests/pageservers/splits.rs`, or the split in `model_test.rs`. The feed's filter and `log_needed_from` should come first.

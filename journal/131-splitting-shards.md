# Splitting shards

**This is a design. Nothing in it is built or measured.** Paths are under `crates/pages/pageserver/src`.

**Problem.** The number of shards is fixed when a cluster is made. `tidemark reshard N` is to double it under load, with no data rewritten, and with no commit waiting over a second.

**What helps.** `Stripe::shard` is a remainder, so shard s of N keeps half of its stripes and gives the rest to s + N. Every shard reads the whole log and keeps the whole ledger.
Whatever a replica derives from committed log is true for ever, so it does no harm if two shards hold a stripe for a while. And since [119](119-change-layers-merged-by-key.md) a manifest can list some of a file's stripes.

| Option | Against |
|---|---|
| Both children name the parent's objects | A sweep must then read its relatives' manifests, and a late deletion is no longer harmless |
| Image every stripe that moves | It rewrites half of the database |
| **The child copies the objects within the store, under its own prefix** | Changes and indexes' images are stored twice until they are merged or imaged. Tables' images are in the lake, whose sweep reads all manifests already |

## Steps

One record in the bucket, replaced by a conditional write, has the count of shards and the step. Each step can be repeated, so the command may be interrupted and run again.

| | Step | Who holds a moving stripe |
|--:|---|---|
| 1 | Hold the parent's oldest position. Copy its objects, as `backup` does. Write the child's first manifest: the parent's, with other stripes' change shares thinned to nothing | The parent |
| 2 | Count the child's manifest in trimming the log and in the lake's sweep. Only then end the hold. The log must be held from step 1 too | The parent |
| 3 | The child's replicas start from it, follow the log, and warm up from the parent's replicas. They image no table yet | Both |
| 4 | Write the new count. Clients learn it from any pageserver's answer. A difference and a cut each use one count for all shards, and name it in their requests | Both |
| 5 | The parent refuses requests with the old count, stops taking in those stripes, and thins them out of its manifest | The child |

No commit waits, since a primary's reads are answered under either count until step 5, and a refusal carries the new one.

## What must change

- `Shard::holds` and `Manifest::check_cluster` take the count from the configuration. It must come from the manifest, and `disk::Owner` must lose it.
- The feed answers for all that a shard has. In steps 3 and 4 it must filter by the request's count, or rows come twice. This is the step that can give a wrong answer, so model it first.
- An image of many small stripes cannot be thinned: `packed::unpack` and `remake` go by its list. The layer map should leave out stripes that the shard does not hold.
- Members come from each node's file. Pageservers need what the safekeepers have in `logclient::signpost`.
- A restore during steps 1 to 3 should give the child up. From step 4 on it needs both.

# L21: a deletion or a write that was under way reached the next bucket

**How it showed.** In checking [L20](L20-an-idle-uploader-in-another-bucket.md). The store came up on an older copy after a sweep had made sure of the bucket, and the sweep deleted that copy's log.
And a store that could not write log was given another history's bucket: the refused run was repeated, and landed among that one's.

**Cause.** The manifest was looked at once, before a whole round or sweep. Each request was then repeated until some store answered, by the client and by the uploader.

**Fix.** Every attempt follows its own look at the manifest, and goes through a client that repeats nothing (`remote/own.rs`). A pageserver has no other way to delete.

| Who writes or deletes | What | In another history's bucket, or an older copy |
|---|---|---|
| Uploader | deletes layers, lists, the lake's objects, log and notes | Looks before each attempt |
| Uploader | log: a round, a gap, a lost record of restores | The same |
| Uploader | `epochs/swept/`, `epochs/expired/`, `epochs/restores` | The same |
| Any replica | the manifest | Conditional on a version that it has compared with its log. A lost one: [L19](L19-an-old-disk-writes-a-lost-manifest.md) |
| Any replica, publisher | layers, lists, the lake's objects | Random names. They may be added, and are garbage there |
| Publisher | `lake/head` | Conditional on a version that it wrote, or that was vouched for ([B50](B50-another-historys-head.md)) |
| `down`, `restore` | the last log | Compared first ([L22](L22-commands-added-to-another-log.md)) |
| `restore` | the record, manifests and head of a new epoch | It is asked to take that bucket |
| Uploader, founders | the deed, `epochs/N/NAME` | Only where there is none |
| `up`, `restore --to` | a new cluster | Not looked at again here |
| Primary, `safekeepers` | the list of safekeepers | Compared first, and conditional on the version that was read before (below) |

**Tests.** `bucket/exchanges`: `a_sweep_that_has_begun_deletes_nothing_in_an_older_copy` and `log_that_the_store_has_refused_is_not_put_in_the_next_bucket`. Both fail on 25df760.
`storage/buckets_are_exchanged_under_load` passes: two shards, nine exchanges with another history, an older copy and an empty directory.

**Cost.** One conditional read for each run of log, note and batch of deletions. A round had one already, so it is slower only with more than four runs. No format changes.
It was much slower then. A backlog of 745 MB, in 45 runs, took 71 s to reach a store of 2 to 5 s on 9498a74. With [L23](L23-an-exchange-under-a-request.md)'s fix, where the look no longer holds up the next run, it takes 42 s. One run each.

**Limits.** A store that changes buckets between the look and the request, with no request failing, still gets the deletions: [L23](L23-an-exchange-under-a-request.md).

**The list of safekeepers.** `safekeepers replace`, beside another history's bucket, wrote its list there. The command and the primaries now compare the bucket with the safekeepers' log as `down` does, between reading the list and replacing it.
They also refuse a bucket whose log ends before the safekeepers' begins. The primaries try again until the right one is back. That is in the background, and only while the list is out of date, so no failover waits for it.
`new_safekeepers_are_not_listed_in_another_historys_bucket` is the test, and fails on ceb3d6a. The command takes a listing of the log and a round of reads longer.
By reading, a primary that finds a *newer* list in the wrong bucket takes its own for written until it restarts, as it did before.

**Checked independently.** For what was run, see [L22](L22-commands-added-to-another-log.md). Read only: each run takes two requests in a row, so a large backlog of log may reach a slow store at half the rate that it did. That has since been measured: see the cost.
The unit test that deleted through `Bucket::delete` now deletes from the store itself, and asserts what it did before. It is as strict.

**The list was checked independently**, for whether a cluster can fail to list its safekeepers in its own bucket. None did. It was listed after an upgrade from a6a0212, with all three replaced (two under load), after a restore,
in a copy of two shards by `restore --to`, with all the log expired or removed, and with a store of 2 to 5 s that failed 10% of requests. Primaries wrote it again when it was deleted and they were restarted.
When all three were replaced beside a stalled store, the primaries listed the new ones 11 s after it answered again, at 2 to 5 s and with one of those paused. Read only: a day's log takes nine requests to list, and the list is out of date for that much longer.

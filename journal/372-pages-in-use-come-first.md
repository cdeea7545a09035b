# With both replicas empty, pages in use come first

**Problem.** Both replicas of a shard of 300 MB lost their disks, on a store of 2 to 5 s a request. `latest` was away for 28 to 30 s, and commits for 10. The status called the replica up, and told the operator to look at the query node's machine.

**The roofline** is three requests in a row: the manifest, the ledger, and the pages. That is 6 to 15 s.

**Where the rest went.** The first guess was the order of fetches. But the first 8 s were the manifest and the ledger, and the other 20 were rounds of the store's latency with few fetches in each. Each counted as at least 16 MB of memory, for the pages that it
would be rebuilt into, so a limit of 2 GB allowed seven at a time, and warming up took five of them. Those pages exist only while they have a core, which has a bound of its own.

| Change | Why |
|---|---|
| A fetch counts as the bytes that it gets | A part of a table's image is a few megabytes of Parquet |
| Warming up begins nothing while a read waits for room, and only a few of its rebuilds queue for the cores | On a large shard it always has work, and a read stood behind all that it had begun |
| A replica that is alone fetches the most recently changed stripes beside the ledger | It saves one of the three requests for the pages that are written |
| The status says that no replica has the pages yet | |

They were measured only together.

| Without `latest`, and without a commit | Before | Now |
|---|--:|--:|
| 300 MB | 27.8 s, 10.5 s | 13.0 s, 5.5 s |

That is one run of each, on a busy machine. A shard of 10 GB has not been run. There the pages in use may take more than one round, so expect more.

# A round archives three stretches of the log at once

**The problem.** Once [shards were sent only their share](395-a-shard-is-sent-its-share-of-the-log.md), a load ran at up to 135 MB of log a second, and the archive took 63. The safekeepers' disks filled in five minutes.
The first shard's one reader asked for a megabyte at a time, and got one each 11.5 ms. No thread was more than a fifth busy.

| Option | Verdict |
|---|---|
| Spread its uploads over eight gateways of the store | Tried first, since its link to one was full. A run still took 1.5 s |
| Longer answers | Not built. They gained 10 to 30% on the bare link |
| Several requests under way on one connection | Not built. A request must begin at a record's end, which only the last answer tells |
| **Readers that begin where the round's layers end** | Chosen. Those are ends of records. The four runs in memory are shared, so the bound stands |

A stretch has at least three runs, so only a load is cut at all, and at most a quarter of its objects are short.

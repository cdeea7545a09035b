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

**What it gained by itself.** Only the first shard's program was exchanged, in the middle of [one load](393-250-gb-on-separate-machines.md). Before, the archive took 63 MB a second, and was 9 to 22 GB behind.
After, it kept up with 87, which was all that was offered, and was 1 to 5 GB behind. The hosts' steal changed meanwhile.

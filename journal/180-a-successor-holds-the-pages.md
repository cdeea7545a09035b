# A successor holds the hot pages before it is needed

This replaces the warmers of [journal 162](162-a-successor-starts-warm.md).

## The problem

Kestrel's job at 40,000 a second touches about 115,000 pages all the time: each booking goes into a random leaf of the index on customers. A new primary must have nearly all of them within
two seconds. The warmers made 10,000 a second when nothing else ran. Beside the statements' own misses they made **1,000**: 8,121 of 67,312 in the first 7 s, while a miss took 300 ms.
Hot pages are the dearest for a pageserver, since their changes lie in every layer since the last image. And in a large database they may be in the object store, at 2 to 5 s each.

## Options

| Option | |
|---|---|
| More warmers, on both replicas | *Estimated:* 150 µs a page is 17 core-seconds, at the moment when the backlog wants every core. All pages also pass one file's lock, and then the safekeepers' disk |
| Fetch during the second in which the lease runs out | The same cost, on cores that are idle. A handover has no such second |
| A standby PostgreSQL that is promoted | A second way to boot, whose pages and files nothing checks |
| The supervisor holds the pages, and answers misses from them | A wake-up and a write to the cache's file for each |
| **The supervisor holds them, and they are the cache's first entries** | Built |

Journal 162 rejected holding them as "a standby's cost and a second way to a wrong page". Neither was so. Redo is the pageservers' own function, on pages that are already in memory. And since any page may be let go,
the follower needs none of a pageserver's history of relations: a truncation or a drop just forgets. It took away more danger than it added, since the warmers raced with writes and truncations in a running PostgreSQL.

- **No log is read during a fetch.** So a fetched page needs no catching up, and there is no queue of its changes. A batch is given half a second.
- **A page that a record makes anew is taken without a fetch**, if its relation is held. The newest pages are the hottest, and the list is up to 10 s old.
- **Nothing is followed under 64 MB.** Many tests use a failover to get a cold cache, and would have gone on passing without testing anything.

## Measured

The leader was killed under `tidemark bench --rate 10000 --bookings 3000000 --analysts 0`, on a machine with a load of 150. One run each; the warmers had a release build, and the held pages a development build.

| | First commit, s | Full rate, s | Backlog gone, s | Pages that statements fetched in 8 s | Their time in all, s |
|---|--:|--:|--:|--:|--:|
| Warmers | 1.5 | 16.6 | not in 19 | 11,005 | 3,247 |
| Held pages | 1.5 | 3.8 | 5.8 | 853 | 8 |

The boot took 290 ms either way. Catching up and listing 67,000 pages took 5 ms of it. Following cost 0.17 cores at 15,000 writes a second, in the development build.
[Journal 182](182-the-peak-through-faults.md) has the runs at 40,000.

`restart` hands over just after it has restarted the waiting primary. So it and `handover` now wait until that holds nine tenths of the list, or has got no further for 5 s.

## A wrong guess

That the 64 MB would keep held pages out of the tests that fail over for a cold cache. Some are larger. One in `bucket/cache.rs` failed, since the pageserver rebuilt nothing, and others checked less without failing.
The test kit's `failover` now restarts a successor that holds pages.

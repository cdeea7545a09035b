# Moving ten gigabytes

**The question.** [153](153-following-a-source.md) measured 858 MB, all in memory. The goal is 10 GB under 5,000 writes a second, copied at 100 MB a second, with the writers stopped for under 10 s.

**The goal is missed: with the default cache, the copy had not caught up when the run was ended.** So there was no cutover, and no comparison after one.

`scripts/bench-move BIN 670`, one run, a release build without link-time optimisation. The source, its writers and the cluster shared 32 idle cores and one disk. The tables had 8,584 MB, nearly all in one.

| Step | Seconds | Cores busy | MB written a second, by the whole machine |
|---|--:|--:|--:|
| The rows, with 8 jobs | 90.6, or 95 MB a second | 13.3 | 642 |
| Indexes and statistics | 51.4 | 6.7 | 423 |
| Reading back, which found every row equal | 20.1 | 15.8 | 634 |
| Following | Over 3 GB of WAL behind at first, and over 2 GB after 430 s | | |

## What bounds the copy

| Limit | It would allow |
|---|---|
| All cores | 13.3 of 32 were busy, so about 230 MB a second. Pageservers took 4.0, the primary's PostgreSQL 1.9, the source 1.8 and safekeepers 1.5 |
| Eight sessions' CPU | They took under 2 cores, so about 400 |
| The disk | Each byte was written over six times, since all copies lie on it. Its limit is not known: one `dd` made only 367 MB a second |
| **One table's lock on extension** | This is the one that was met: 12,000 pages a second, or 82 µs each |

Of 988 samples of the copying sessions, 601 waited for that lock, 233 ran, 96 waited in the shim and 58 wrote. PostgreSQL 15 writes each new page while it holds the lock.
How much of the 82 µs is the shim's, and how much the busy disk's, was not measured. More jobs cannot help one table. Several tables should, and so should 18, which extends by many pages at once. Neither was tried.

## What bounds following

One session applies the changes, and the primary's cache is 4 GB, so most of the 1,250 scattered updates a second must fetch a page, each in its turn. The session's waits were not sampled in that run.
At 641 MB with a cache of 300 MB, on a busy machine, 249 of 393 samples were reads of a page. That copy caught up in 20 s, and its writers stopped for 1.0 s.

**A wrong guess:** that following would either catch up within minutes, or plainly fall behind. It gained slowly, and so used the time that was meant for a second run with `--primary-cache 16GB`.

## Next

1. Run `scripts/bench-move BIN 670 5000 8 --primary-cache 16GB`, for the stop at this size.
2. Read ahead. Give each statement's keys to a few other sessions, which look them up as the table's owner, by the same temporary functions. Drop the keys when such a session is busy:
   it may be waiting for a table that the applying session has truncated.

# Every released format is opened

## The problem

What users stored must open whole in every later release. The released formats are those of 47bbd8f, a6a0212, 7f11d97, 2422e60 and e56d42f9.
The tests had stored buckets of only two, with no node's directory and no backup that the release itself had made. A rolling upgrade had lately been shown only from 9a38e50d.
And 27 scripts need an earlier release's program, so CI never runs them.

## What was checked

Each release was built and made a cluster of two shards: 150 tables and about 206,000 rows, with every type at its edges, a second database, roles, updates and DDL.
It recorded its rows at three positions, and took a backup where it could. The new build then had to give:

- the same rows on both endpoints, the same at each position, and the same schema and roles; `verify` now and at each position;
- every table by DuckDB and pyiceberg, before the first compaction;
- the rows and positions again after a compaction, and from the bucket alone;
- a copy by `restore --to`, the old backup at its end and at its first recorded position, and that backup after the new build had brought it up to date.

| From | After a crash, with cc54789b | With 3632babf | `restart` beside 8 writers, with cc54789b | Longest wait for a commit |
|---|---|---|---|--:|
| 47bbd8f | Whole | Whole | Nothing lost. Sessions end | 8.8 s |
| a6a0212 | Whole | Whole | Nothing lost. Sessions end | 15.2 s |
| 7f11d97 | Whole | Whole | Nothing lost. Sessions end | 0.6 s |
| 2422e60 | Whole | Whole | Nothing lost, and no error | 1.2 s |
| e56d42f9 | Whole, on PostgreSQL 18 | Whole | Nothing lost, and no error. So too with 3632babf | 0.9 s, 1.5 s |

Each is one run, on a machine with a load of 60 to 420, so the waits are no benchmark. The other engines were left out of e56d42f9's crash with 3632babf, and of the restarts from 47bbd8f, a6a0212 and 2422e60.
From a6a0212, the wait ran from the handover until the old gateway was restarted, which is after the last pageservers. That is an upgrade note, and no code was added for it.

`scripts/try-upgrade` from e56d42f9 passed in all seven ways with both builds. With cc54789b, 25 of the 27 scripts passed, and two showed the open B205 and B206.
The one defect was a message: `restart` said "was not running" of every node that had obeyed its signal to stop.

Not checked: 2422e60 on PostgreSQL 18, and a real S3.

## What CI keeps

| Option | Cost | |
|---|---|---|
| Build the releases in CI | 3.5 to 8.5 minutes each, on 8 busy cores, with the dependencies already built | No |
| Store each bucket alone | 3.3 and 3.9 MB for the two that existed | It misses the safekeepers' files, whose format has changed since |
| **Store the bucket, the backup, and the safekeepers' and pageservers' directories after a crash** | 4.2 to 4.4 MB each, from 128 MB. The four tests take 25 s side by side | The last commits are only in the nodes' files |

[`released/make`](../crates/tidemark/tests/operating/released/make) makes one. The retention is a century, and the certificates are left out, so the new build makes its own.
The tests passed with the clock 1,100 days ahead and 400 days behind, and with all four on two busy cores.

## Wrong guesses

- **The first test did not need the old bucket.** It passed with every Parquet image of 7f11d97 deleted, because the pageservers' own files answered, and the lake was written anew from them.
  It now reads everything a second time with the nodes' directories gone, and fails if the first images are missing.
- Deleting the change layers or the deletion vectors is no way to see it fail. A pageserver repairs a lost layer, and an old table is compared with its pages.
- Changing the ports in `cluster.toml` does not change them all. The address of a lease's last holder is stored, and was dialled three times. So the stored clusters have ports that no other test uses.

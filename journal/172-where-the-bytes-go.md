# Where the bytes go

## The problem

[Journal 120](120-what-stalls-the-peak.md) found that 17 MB of log a second became about 220 written, and that a ten-minute run did not fit its disk.

## The account

Files were listed every second through the ten-minute run of [journal 171](171-the-backgrounds-bursts.md). The safekeepers write in place, so theirs is by `perf record -e block:block_bio_queue`, at 20,000 writes a second on a busy machine, and is extrapolated.

| Writer | MB a second | Of which deleted again |
|---|--:|--:|
| Three safekeepers: the log itself | 51 | Recycled |
| Three safekeepers: for each group, a part block, two copies of `progress`, and up to two inodes | About 50 | In place |
| Two pageservers: images | 34 | 12 |
| Two pageservers: changes. Each is written as a memory table, and again as a round's layer | 29 | 15 |
| The bucket: changes 8, the log 6, images 4, Parquet 2 | 20 | |
| The bench's own row stores, for their caches | 11 | All, mostly before the kernel writes them |
| The primary: evicted buffers, in place. Its local log is holes, and it logs no full pages | Not measured | |

After ten minutes the cluster held 50 GB: 23 in the pageservers, 13 in the bucket, 6 in the safekeepers and 4 in the primary.

**The guess that bytes were the main cause was wrong.** No second with a p99 over 60 ms had more than 310 MB written or 133 discarded. The one long stall of the disk, 1.2 s, came with 130 MB and no discards. *Guess:* it was the host's.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| `max_wal_size` of 16 GB, for 4 | A checkpoint was always running, and saves nothing here. It costs up to 16 GB of disk where transactions are prepared all the time | Not measured alone |
| Indexes are imaged a quarter as often while the cores are divided | Only a miss in the primary reads one. Such a miss may now look in four times as many layers | None shown. *Guess:* they were most of the images. But the next run ended with 51 GB too |
| Deleted files are freed one at a time, by a thread that rests in between | Journal 120 saw 1 to 3 GB discarded at once, with a p99 of 60 to 200 ms | Seconds with 0.9 GB discarded had 22 and 35 ms |
| A memory table's flush skips the node's queue for the disk | By reading: it had one turn among dozens of downloads, and ingest stops two tables later | Not measured alone |
| Only buffers go to huge pages after the start | `strace` caught the unpinner moving the first 2 MB of shared memory a minute into a load, when it had become half used. Every transaction touches that | No sleep in `shmem_get_folio` among the worst seconds of eight runs |

## Not done

- **Layers that are never synced.** A follower's own live for half a minute, and would never reach the disk. But they are what a lost object is made again from.
- **One sync for each group** would save most of the second row. `a_failed_write_of_progress_is_not_missed_though_the_janitor_meets_it_first` forbids it: see [journal 88](88-two-syncs-side-by-side.md).
- **Fewer groups.** One at a time, for three, gained nothing in journal 170.

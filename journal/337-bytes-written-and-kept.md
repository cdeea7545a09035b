# Bytes that are written and kept

**Ten minutes at the peak should leave 30 GB on disk. That is not reached: one run left 51, within the 46 to 67 of earlier runs.**

That run was `a96b2e1a`, at 40,000 a second on a quiet machine, with the first two changes below among many others. The disk took 225 MB a second, as before, and the kernel's cache reached 53 GB.
The host stole 0.25 to 0.64 cores in its first five minutes, and none later. Its files were not counted by kind. All else here is from small runs.

## The account

`5f0a51ed`, with 1.5 million bookings, 8,000 writes a second for 240 s, and the store at 2 to 5 s. Files were listed every 2 s. The figures are for the last 162 s, in which the log grew by about 460 MB, at 358 bytes a write.
**Nearly all that was kept was in the kernel's cache too**: 5,301 of 5,458 MB.

| For each byte of log | Written | Kept | Why |
|---|--:|--:|---|
| Three safekeepers: the log | 3 | 0 | Recycled. Each held 450 to 500 MB, from the time for which the bucket lags |
| Their filler | 0, or 3 | | Until the first trim. After the bench's loading that took over 108 s ([journal 330](330-the-stall-every-35-seconds.md)) |
| Their part blocks, `progress` or seals, and inodes | About 12 kB a group each | 0 | In place. *Computed* |
| Two pageservers: layers | 3.0 | 2.0 | A layer that lives for less than 2 s is missed here |
| Their caches of the lake, and the query node's | 0.2 | 0.2 | Each has a bound |
| The bucket: the log | 0.35 | 0.35 | The retention |
| The same, staged before it is copied | 0.35 | 0 | So that a write reaches only the bucket that was looked at |
| The bucket: layers | 0.56 | 0.56 | The retention |
| The bucket: Parquet | 0.2 | 0.2 | The retention. The local store keeps no versions |
| The leader's cache of pages | 0.2 | 0.2 | Up to `--primary-cache`. Its own log is holes |
| The waiting primary | 0 | 0 | It holds its pages in memory |

That agrees with [journal 172](172-where-the-bytes-go.md), which had 23 GB in the pageservers, 13 in the bucket, 6 in the safekeepers and 4 in the primary.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| Replaced images are evicted beyond a sixteenth of the bound, or 1 GiB | Only a read of the past opens one | A table of 210 MB that was imaged seven times left 1,441 MB on each replica, for about 1,680. None shown at the peak |
| The local store drops an object from the kernel's cache 45 s after its last use | This VM gives freed memory back to its host, and each page that it touches anew is a fault there | Of that run's 1,161 MB, 4 were cached 76 s after the last write. Before, all stayed. **Whether it lessens the steal is not measured** |
| A trim reads nothing | It read and checked all that it dropped, only to find a record's end: a core for 2 s, on all three at once | Not measured |
| A spare segment is written out in pieces, and synced once | Each of its 64 syncs was a flush and a write of its inode | 63 flushes fewer for each segment: 190 a second at the peak, until the first trim |

An eviction first reads the object back, as every eviction does, and then frees blocks, which this disk is told of. Both are new work at the peak, *estimated* at 20 MB a second in all. **Their cost to the p99 is not measured.**

## Not done

| Idea | Would save | Why not |
|---|---|---|
| Evict layers of changes early too | Up to 0.5 of the 2.0 that is kept, on each | Merging reads old ones, and would fetch them again |
| The store copies by a hard link | 0.35 written | Two keys would share the times that tags and guarded deletions go by |
| A follower's own layers are never written | 0.5 written | They are what a lost object is made again from |
| Fewer spare segments | Up to 1 GB on each safekeeper | Each that is lacking must be filled again |
| Less log for each write | | Full pages are off already, and the rest is stock PostgreSQL's records |

What remains is mostly the job itself: the bucket's 13 GB are the retention, and two replicas each need the newest pages. To reach 30, one of those must shrink.

## For whoever goes on

1. Count the files of a run at the peak by kind, with `fincore`, and read `evictions_total`. It is not known whether replaced images were few, or were kept by a hold.
2. Drop from the kernel's cache the layers that have not been read for a minute. They are most of its growth. It was left out because its cost is not measured: merging and differences would then read from the disk that commits use.

## Wrong guesses

That evicting replaced images would take 8 to 10 GB off the peak's 50. It was an estimate from the bytes that journal 172 saw written.

That one sync would write less. A safekeeper that is faster runs more groups, and each rewrites a part block and a seal ([journal 335](335-one-sync-with-a-seal.md)).

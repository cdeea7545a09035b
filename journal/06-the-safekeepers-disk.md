# One thread, one sync, and a note that tells damage from a torn tail

## The problem

Every commit waits for two safekeepers to sync, so that path must be short. And after a crash a wrong
checksum at the end of the log must be cut if it was never acknowledged, and never if it was.

All figures are from one virtual disk (ext4 without a journal), on a 32-core machine that was running
builds and other clusters at a load of 30 to 60. Tails mean little here.

## How to write

1,500 writes of 8 KB with a sync each, the ways taking turns:

| Way | Median, µs | CPU, µs |
|---|---|---|
| A file that grows | 704 | 138 |
| `fallocate` | 546 | 104 |
| **Blocks that were written before** | 458 | 86 |
| The same, `O_DIRECT` and `O_DSYNC` | 419 | 74 |

So segments are recycled, or filled with zeros in the background, and the next one is opened and its
directory synced ahead of time. Direct writes would save another tenth, but readers of the tail would then
go to the disk, and not every file system has them. Until the archive lets segments be recycled, zeros
double what is written.

The thread that reads the socket also writes, blocks in the sync, and answers. What arrives meanwhile is
the next group. Under pgbench at 41,000 commits a second (128 clients) that thread used 16% of a core. A
group cost about five system calls, and the sync was 0.7 ms of their 0.9. A separate syncing thread was not
tried: it could overlap only the other 0.2 ms, and adds two wake-ups.

We had guessed that this thread would be most of a safekeeper's CPU. It was 42%. The rest served the
pageservers, with a hop to a blocking thread for each read; reads of the log's last 256 KB now make none.

## Telling damage from a torn tail

| Option | Against |
|---|---|
| Cut at the first bad record | Silently drops acknowledged log after one flipped bit |
| Call it damage if good records follow | A torn write can leave good records behind a bad one, and damage to the last record leaves none |
| Frame each group with its own header | The files would no longer be PostgreSQL's segments |
| Sync the acknowledged position in a second file | Two syncs for each commit |
| **Write that position without syncing it** | One more `pwrite` for each group. A loss of power takes up to half a second of it |

The last is exact after a crash of the process. It is wrong only if the power fails and one of the last
records is also damaged, and then the peers see the member's position fall.

## Smaller things

- `pg_waldump` takes the segment size from whichever file it lists first, so a prepared segment of plain
  zeros would break it at random. Each gets a page header.
- A sync that failed can succeed when repeated, with the data gone. The process stops, and the next start
  writes the unacknowledged tail again before it syncs and trusts it.
- About one new group in thirty failed to start when tests ran side by side. `format` released its lock on the
  directory by closing it, and a child that another thread had just forked still held it. It now unlocks.

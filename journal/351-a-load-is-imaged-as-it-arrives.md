# A load is imaged as it arrives

## The problem

Straight after a load the bucket held 109% of the database, against 20% once it was imaged. Four things kept images behind.

| Cause | Change |
|---|---|
| Six stripes were imaged for each cut, on all shards together: 53 hours for 7.7 TB | A full stripe whose rows are mostly in no image is taken as fast as its shard can, with no credit. That happens once in its life, or again after as many changes |
| Those six were chosen by gain, which is greatest for the stripe that is still being written | A stripe with no image waits while 2 MB of it have changed since the cut |
| Cuts are spaced by their files, so a load's large files put them up to a minute apart | Beyond 32 MB of log a second, each 16 MB earns one more file. A first rule counted from 256 MB a cut, and let transactions at 20 MB a second pass 100 files a minute |
| A table whose job takes over 10 s is held back, and under a load it stays so in every cut. No image was made of it, and none entered | Its full stripes are imaged at its own position, with the catalog of the earlier cut there. Its images are offered too |

Index stripes were imaged one at a time, and are now imaged side by side. A shard holds a 32nd of its memory in pages for imaging, where it held at most 256 MB.

## Options

| | Verdict |
|---|---|
| Slowing the load until the publisher is level | With a store at 2 to 5 s it may never be, and the load would pay for nothing but the bucket's size |
| Writing a full new stripe straight as its image, so that a row becomes Parquet once | Not built. The first Parquet is about a tenth of a load's CPU, and comparing the two is what checks every difference |

## Measured

With the load and runs of [journal 350](350-a-loader-that-commits-and-freezes.md), loading and compacting took 29 s for 38 to 40. Of 24 million bookings' 41 stripes about 35 were imaged when the load ended, after 62 s.

**The bucket was not seen under 35% during a load.** With a retention of 10 s, it reached 103% of those 4 GB, and fell to 19%. Log and change layers took about a minute to expire, and the load took no longer.
By arithmetic the bucket holds 20% of what is loaded and a minute of the load, which is under 35% from about 25 GB on. With the default retention it holds all of that history for a day, about 110%, whatever is imaged.

A round first merged all its change layers on one yielding thread, up to 2 GB, and only then uploaded. It was 1.4 GB behind in that run, and uploaded nothing for over 100 s when the job followed a load. It now merges four groups at a time,
and leaves large layers as they are when it is behind. The gain of that was not measured.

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

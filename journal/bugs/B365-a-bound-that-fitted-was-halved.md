# B365: a bound that fitted the disk was held to half of it

**Found by** the run at [250 GB](../393-250-gb-on-separate-machines.md), whose file systems claimed 252 GB and had 25 free. `--pageserver-disk 22GiB` kept about 12 GB of pages.

**Cause.** [Layers leave as much free as other files use](../353-a-pageserver-fills-its-own-volume.md), down to half of the room. That guard is for a bound that does not fit, and was applied to all. Any disk that others have mostly filled did the same.

**Fix.** While the layers' bound is within the room, they may take it, and leave 4 GiB free. Once others have grown so that it is not, the old rule holds.

**Test.** A unit test in `capacity.rs`. No such volume was filled.

# An epoch has random digits

**Problem.** An epoch was the seconds since 2025, so the clock both ordered histories and named them ([W179](bugs/W179-an-epoch-is-used-again.md)).
With the clock stopped for both, two restores from one backup named one epoch. A pageserver that came back with its disk then gave 1,000 rows at a position that had 3,000.
With the second clock 30 s behind, a safekeeper that had kept its disk refused to start.

| Option | |
|---|---|
| A random id beside the epoch, in the record of restores and in each directory | Not built. A node must read the bucket to learn it, or the operator must copy a second line. Connections, manifests and the lake's head would still go by the number alone |
| Random digits in the 32 bits | The seconds take 26 of them already |
| 64 bits: the seconds, and then six random digits | **Built** |

Everything that compares epochs now compares the id too, and the operator still copies one number. Six digits keep it below 2^53, so that JSON's readers get it exactly.
Two restores that fall on the same second by their clocks collide once in a million.

Stored integers have no fixed width, so old objects read as they are. The record of restores has format 2. The other formats keep their versions: an earlier release cannot even read a
configuration with such an epoch, and a new version of the manifest would only stop old pageservers during an upgrade.

**A disk with a greater epoch** used to mean that the file was old. It can also be of a history that was given up. A safekeeper now sets it aside if the bucket confirms the file's epoch,
and that epoch either awaits this founder or has held an election. The bucket's word alone would not do: an old file beside an older copy of the bucket would empty every good disk.

**The same mistake elsewhere.** A pageserver's old layers could stand in for lost ones if they ended before the next restore's position. That took any lesser epoch for an ancestor. It must now be in the record.

**Test.** The cases with `LAG` of `tests/regress/restore/backup_with_a_kept_file_uses_an_epoch_again.sh`, which fail on e56d42f9.

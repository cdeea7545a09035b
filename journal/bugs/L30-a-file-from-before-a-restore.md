# L30: with a cluster.toml from before a restore, `restore` gave up commits that all three safekeepers held

**Found** by independent testing of the operator's commands, with [L31](L31-safekeepers-come-back-during-a-restore.md) and
[L32](L32-a-refusal-was-taken-for-silence.md). In all three, a restore decided from a stale or partial view that the log was lost.

**How it showed.** The manual says to keep a copy of `cluster.toml`. Later there is a restore, perhaps the automatic one of `up`, and after a crash the
copy is put back. `restore` started the safekeepers in the file's epoch, they exited, and it went on without them. 0 of 100 acknowledged rows were left.

**Cause.** [L1's fix](L1-a-file-for-the-roster.md) takes the members from the disks, but read only disks of the file's epoch. One of a later epoch counted as empty.

**Fix.** The epoch is taken from the disks too, before anything is counted, and the file is corrected (`Disks::correct`). A directory gets an epoch only after the
bucket has recorded it, so this cannot run ahead of the bucket. If the bucket was put back to before that, the survey refuses as it always has.
Where no disk is left, the bucket's epoch was already used.

| Other ways | Why not |
|---|---|
| Refuse a disk of a later epoch | Safe, but the operator could only copy the number from the message into the file |
| Ask the bucket for the epoch | `up` must start while the store is away |

**Test.** `bucket/roster`: `a_file_from_before_a_restore_gives_up_nothing`, which failed before the fix.

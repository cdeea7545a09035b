# L74: a restore on a new machine leaves the old one committing

**Found by** independent testing of the operator's tools, at 2422e60.

**How it showed.** `restore` in a new directory exited 0 with all three safekeepers silent. The frozen old cluster woke with its store out of reach, and acknowledged a commit.

**Cause.** `is_lost_here` takes a directory that never was here for a lost disk.

**Fix.** `restore`, and `up` once the cluster answers, write the file `home`, with the epoch and the directory's inode and time of birth. An empty directory counts as a lost disk only where that fits. A blank safekeeper at 127.0.0.1
is not taken for the old one either, since every machine has that address. Otherwise `restore` asks for `--destroyed`, and waits for the primaries to notice.

The same mistake had a second form: the *old* directory took its own disks for lost once the cluster had been restored elsewhere, and restored over it. So a later epoch that has a founder is not at home there.

| Other evidence | Why not |
|---|---|
| The safekeeper's file in `config/` | The refusal advises starting the safekeepers, which writes it |
| The path | The manual has the new machine use the same one |

A local store's bucket lies in the directory, so nothing changes there.

**Cost.** A restore on a new machine with `--store` needs `--destroyed`. So does one in a directory that this release's `up` has never run in, unless it was stopped cleanly. A clone of the whole disk passes for the original.

**Test.** `tests/bugs/tools/restore_on_a_new_machine_leaves_the_old_one_committing.sh`. It failed before the fix. So does `tools/restore_elsewhere_needs_the_operators_word.sh`, for the other forms.

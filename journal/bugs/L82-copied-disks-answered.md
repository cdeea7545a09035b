# L82: copied disks answered for the old machine's

**Found by** independent testing of the fixes to `restore`.

**How it showed.** `restore` in an earlier copy of the whole directory needed no `--destroyed`, and the old machine went on committing.

**Cause.** A hole in [L74's fix](L74-the-old-machine-goes-on.md). It doubted only empty directories, and wrote off the copies in place of the originals.

**Fix.** Outside the cluster's home, no safekeeper in the directory is accounted for. Its log is still used. And an `up` that fails there no longer makes it the home.

**Test.** `tests/bugs/rescue/restore_in_a_copied_directory_leaves_the_old_one_committing.sh`.

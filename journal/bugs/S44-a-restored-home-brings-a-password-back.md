# S44: `restore --from` takes a withdrawn password from a kept file, once the cluster has gone on with it

**Found by** independent testing of the fix of [S37](S37-a-kept-file-brought-a-password-back.md). 2422e60 does not have it.

**How it shows.** The password was replaced before the backup. The cluster then goes on from its bucket in a new directory, with the first day's `cluster.toml`, and still refuses the withdrawn password. A copy of the backup that is made from there lets it in as the superuser. Nothing says so.

**Cause.** `is_home` in `restore/copy.rs` takes a directory in which the cluster has run to have the current file. `restore` and `up` write that note beside any file.

**Fix.** That exception is gone. Nothing shows which of two passwords is the later, so if the file's is not the backup's, the copy gets a new one and neither logs in.

**Cost.** A password that was replaced since the backup is never carried over. `status --secrets` shows the new one.

**Test.** `tests/bugs/epochs/copy_takes_a_withdrawn_password_from_a_restored_home.sh`, which fails at cba823a5.

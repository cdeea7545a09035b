# S37: a kept `cluster.toml` brought back a password that was withdrawn before the backup

**Found by** independent testing of the fix of [B242](B242-a-withdrawn-password-comes-back.md), which caused it. No release had it.

**How it showed.** The file was kept from the first day, and the password replaced before the backup. After `restore` and `up` the withdrawn one logged in as the superuser, and the one in use was refused.

**Cause.** Any difference between the file and the backup was taken to mean that the file is the later one. That guess was wrong: the manual asks for just such a copy.

**Fix.** That change is undone. `restore` only says that the two differ.

**Test.** `tests/bugs/upkeep/kept_file_brings_a_withdrawn_password_back.sh`.

## `restore --from`

It gave the copy the password of whatever file it was pointed at, so the same withdrawn password logged in there.

**Fix.** A password that is not the backup's is taken only from the directory in which the cluster has run (`restore/home.rs`). With any other file the superuser gets a new one, as with none. Then neither of the two logs in, whichever was withdrawn. That exception had a hole, and is gone ([S44](S44-a-restored-home-brings-a-password-back.md)).

**Cost.** With `--config`, a password that was replaced since the backup is no longer carried over.

**Test.** `tests/bugs/upkeep/copy_lets_in_what_the_backup_kept_out.sh`, which failed before.

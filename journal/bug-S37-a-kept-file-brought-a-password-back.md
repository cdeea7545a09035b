# S37: a kept `cluster.toml` brought back a password that was withdrawn before the backup

**Found by** independent testing of the fix of [B242](bug-B242-a-withdrawn-password-comes-back.md), which caused it. No release had it.

**How it showed.** The file was kept from the first day, and the password replaced before the backup. After `restore` and `up` the withdrawn one logged in as the superuser, and the one in use was refused.

**Cause.** Any difference between the file and the backup was taken to mean that the file is the later one. That guess was wrong: the manual asks for just such a copy.

**Fix.** That change is undone. `restore` only says that the two differ. By reading, `restore --from` still gives a copy the password of the file that it is pointed at, as the manual says.

**Test.** `tests/bugs/upkeep/kept_file_brings_a_withdrawn_password_back.sh`.

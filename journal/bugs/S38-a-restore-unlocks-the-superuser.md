# S38: a backup in the bucket's place gives a locked superuser `LOGIN` again

**Found by** independent testing of the restore's fixes. It came with B242's fix. 0d2f2c1 and 2422e60 do not have it.

**How it shows.** The founding superuser has `NOLOGIN` in the backup, and the file's password was changed since. After `restore` and `up` the role can log in. Nothing says so.

**Cause.** `up` replaces the password by `password::set`, which is `reset-password`'s way back in: it also sets `SUPERUSER`, `LOGIN` and `VALID UNTIL 'infinity'`.

**Fix.** That change is undone, as for [S37](S37-a-kept-file-brought-a-password-back.md).

**Test.** `tests/bugs/upkeep/restore_lets_a_locked_superuser_log_in.sh`.

## `restore --from`

It still reset the role whenever it replaced the password, as it does for a backup alone.

**Fix.** `up` sets only the password, and makes no role. If that role cannot log in, it says so, and names `reset-password`.

**Test.** `tests/bugs/upkeep/copy_lets_in_what_the_backup_kept_out.sh`, which failed before.

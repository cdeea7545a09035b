# S38: a backup in the bucket's place gives a locked superuser `LOGIN` again

**Found by** independent testing of the restore's fixes. It came with B242's fix. 0d2f2c1 and 2422e60 do not have it.

**How it shows.** The founding superuser has `NOLOGIN` in the backup, and the file's password was changed since. After `restore` and `up` the role can log in. Nothing says so.

**Cause.** `up` replaces the password by `password::set`, which is `reset-password`'s way back in: it also sets `SUPERUSER`, `LOGIN` and `VALID UNTIL 'infinity'`.

**Fix.** That change is undone, as for [S37](bug-S37-a-kept-file-brought-a-password-back.md). By reading, `restore --from` still resets the role whenever it replaces the password.

**Test.** `tests/bugs/upkeep/restore_lets_a_locked_superuser_log_in.sh`.

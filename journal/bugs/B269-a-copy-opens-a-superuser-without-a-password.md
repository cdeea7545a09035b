# B269: `restore --from` lets in a superuser that was locked out by `PASSWORD NULL`

**Found by** independent testing of the fix of [S38](S38-a-restore-unlocks-the-superuser.md). 2422e60 does the same.

**How it shows.** The manual says that a superuser that could not log in stays so. One without a password gets the copy's new one, and logs in.

**Cause.** `set_password` in `password.rs` looks only at `rolcanlogin` and `rolvaliduntil`.

**Fix.** A role with no password counts as locked out, and is given none until `reset-password`.

**Test.** `tests/bugs/epochs/copy_opens_a_superuser_without_a_password.sh`, which fails at cba823a5.

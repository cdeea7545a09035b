# B59: a reset to the same password ends pooled sessions

**How it showed.** The promise check on 25df760, with `--seed 320205 --further`, broke P59. Ten seconds after a `reset-password`, and just after a primary had been paused for 2 s,
two pooled sessions of the superuser ended with 28000, "this session's password has been changed or has expired". The password was the same throughout.
The runbook says that the command interrupts nobody. No commit was lost.

**Cause.** `set_password` in `crates/tidemark/src/password.rs` always stored a new verifier, with a new salt. The primary marks a login by a hash of its verifier, so the sessions from before
count as ones that [could not log in again](../docs/security.md#throwing-a-user-out). They are served only while a backend is left from before, and a failover leaves none.

**Fix.** The stored verifier is written back as it is, if a login with the password would succeed against it. Where the password does change, the sessions must end in this way, or nobody could be thrown out.
So they do if the stored password is an MD5 hash, or has an unusual number of iterations.

**Test.** `operating/trouble`: `a_reset_to_the_same_password_ends_no_pooled_session`, which fails without the fix. So did `command/reset_password_ends_pooled_sessions`, in three runs of three.

**Cost.** None but one hash of the password.

# B59: a reset to the same password ends pooled sessions

It is open. No fix was tried.

**How it showed.** The promise check on 25df760, with `--seed 320205 --further`, broke P59. Ten seconds after a `reset-password`, and just after a primary had been paused for 2 s,
two pooled sessions of the superuser ended with 28000, "this session's password has been changed or has expired". The password was the same throughout.
The runbook says that the command interrupts nobody. No commit was lost.

**Cause.** `set_password` in `crates/tidemark/src/password.rs` always stores a new verifier, with a new salt. The primary marks a login by a hash of its verifier, so the sessions from before
count as ones that [could not log in again](../docs/security.md#throwing-a-user-out). They are served only while a backend is left from before, and a failover leaves none.

**A lead.** Leave the verifier as it is if it already matches the password. Where the password does change, the sessions must end in this way, or nobody could be thrown out.

**Script.** `command/reset_password_ends_pooled_sessions` failed in three runs of three. Its control, a handover with no reset, keeps the session.

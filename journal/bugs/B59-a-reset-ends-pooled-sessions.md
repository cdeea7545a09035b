# B59: a reset to the same password ends pooled sessions

**How it showed.** The promise check on 25df760, with `--seed 320205 --further`, broke P59. Ten seconds after a `reset-password`, and just after a primary had been paused for 2 s,
two pooled sessions of the superuser ended with 28000, "this session's password has been changed or has expired". The password was the same throughout.
The runbook says that the command interrupts nobody. No commit was lost.

**Cause.** `set_password` in `crates/tidemark/src/password.rs` always stored a new verifier, with a new salt. The primary marks a login by a hash of its verifier, so the sessions from before
count as ones that [could not log in again](../../docs/security.md#throwing-a-user-out). They are served only while a backend is left from before, and a failover leaves none.

**Fix.** The stored verifier is written back as it is, if a login with the password would succeed against it. Where the password does change, the sessions must end in this way, or nobody could be thrown out.
So they do if the stored password is an MD5 hash, or has an unusual salt or number of iterations.

**Test.** `operating/trouble`: `a_reset_to_the_same_password_ends_no_pooled_session`, which fails without the fix. So did `command/reset_password_ends_pooled_sessions`, in three runs of three.

**Cost.** None but one hash of the password.

**Checked independently**, on a cluster of c4a4e2e with only pooled sessions. After each reset the password was tried on both endpoints.

- Replaced, as they must be: a wrong stored key, a wrong server key, another password's verifier, MD5, NULL, an empty text, plain text, garbage, a verifier cut short, a bad salt, and 1 or two billion iterations. No reset took over 0.2 s.
- A role that had expired, lost `LOGIN` or `SUPERUSER`, or been renamed or dropped came back whole. Six passwords with non-ASCII letters, control characters or quotes were set and then kept, also when PostgreSQL had hashed them.
- Sessions outlived two resets and a handover. One that had logged in with another password ended with 28000, as did one from before the file's password changed. A terminated one ended with 57P01.
- The database's owner put a view `pg_authid` and operators `=` first in its search path, and gained nothing.

**The fix had one fault, now mended.** A hand-made verifier of the right password was kept whatever its salt. With an empty salt, or one of 2,400 bytes, the reset reported success and the password did not log in. With 900 bytes the analytic endpoint refused.
Now only a salt of the usual 16 bytes is kept. The test is `only_a_usual_verifier_counts_as_a_passwords_own` in `query`, which fails without that. All the cases above were then run again, and those three logged in.

One password did not work even with a new verifier, which is the path from before the fix: a lone soft hyphen, written into the file by hand. That is [B67](B67-a-reset-sets-a-password-that-does-not-log-in.md).

**Checked independently** again, for the salt. Salts of 0, 1, 15, 17, 32 and 900 bytes were replaced, and so were a salt without its padding and verifiers with a stray space or colon. The password then logged in on both endpoints.
One fault was left: with 1,500 zeros before its count of iterations, a verifier was kept, and the analytic endpoint refused it. The count is now compared as text.
`a_reset_keeps_no_verifier_that_is_too_long_for_the_analytic_endpoint` fails without that. That mend has not been checked by another.

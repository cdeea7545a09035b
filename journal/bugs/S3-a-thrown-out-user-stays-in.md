# S3: a user who was thrown out went on writing

**How it showed.** After a new password and `pg_terminate_backend`, idle pooled sessions were given new backends, as long as one session had stopped reading its result.

**Cause.** The gateway judged whether "a backend is left from before" by its own count. That included backends that had died unseen, and ones that were opened after the change.

**Fix.** The primary judges, in `passwords.c`. A backend that is opened for sessions with an old password is a stand-in. It serves only if a backend that was opened under that password is alive,
and is terminated when the last of those exits. So one that is opened while the administrator's statement runs ends too, even in the middle of a statement. The gateway puts one original aside, so that a password can still be rotated under load.

Refusing all such backends would have been simpler, but then the pool could not grow after a rotation, which `pooling::every_login_is_judged_by_postgresql_as_things_are_now` requires.

**Test.** `gateway`: `moving::sessions_with_an_old_password_end_with_the_last_backend_from_before`, seen to fail on a6a0212. `moving::the_pool_grows_and_shrinks_for_sessions_with_an_old_password` guards the rotation. Both scripts pass.

**Cost.** Availability: if all originals end for another reason before one has been put aside, sessions with the old password end, also inside a transaction. One idle backend for each worker and old password. A new section in the pooling protocol.

**Checked independently.** 24 sessions, 16 of them busy, were thrown out after a new password, none, an expiry, `NOLOGIN`, a revoked `CONNECT`, and a new password with `SUPERUSER` or a connection limit; at once, and after half a second. None had ended before the round of `pg_terminate_backend`, and none wrote after it.

**Checked independently, again.** It held. None of 8 pooled sessions wrote after a new password and one round, with a handover before, between or after the two, with both in one transaction, or with the gateway paused meanwhile, also after `NOLOGIN` or when the role was dropped and made again.

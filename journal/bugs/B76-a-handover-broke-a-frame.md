# B76: a handover ended a pooled session with 08P01

Found by independent review.

**How it showed.** Sessions that often sleep a little were told "the primary has sent a frame that is too long" within a few handovers.

**Cause.** SIGQUIT arrived while a backend wrote a frame. `send` let everything through during that time, so that OpenSSL could write the frame, and so it let PostgreSQL's warning through too, unframed and ungated.

**Fix.** That way is open only with TLS, where the warning comes through `SSL_write` and not `send`. A write that begins inside a frame can only be the handler's, and ends the process without a word.
Testing for SIGQUIT before the shortcut, as the review proposed, would by reading have cut off the farewell under TLS, which is written with that signal blocked.

**Test.** `gateway/holding`, `a_handover_ends_no_session_with_a_broken_frame`. It is a race: before the fix it failed in the first of its ten handovers.

# C2: an error while the shim reports a session

**How it showed.** With 1.1 GB of custom settings a backend spun for ever and could not be terminated. At the memory limit a COMMIT got 53200, and the next session crashed the primary.

**Cause.** The report is made inside ReadyForQuery, which PostgreSQL tries again after an error, with no look at interrupts. And parts of a failed report had been noted as sent.

**Fix.** `session_report` catches every error, empties the report, and keeps the session in its backend for good. The empty report needs no memory. A setting's length is looked at before it is copied.
A session with `exit_on_error` also stays where it is: moving in borrowed that variable, and switched it off.

**Test.** `gateway`: `moving::a_session_whose_report_fails_is_answered_and_keeps_its_state` and `moving::settings_that_are_too_large_to_copy_keep_a_session_where_it_is`, both seen to fail on a6a0212. The four scripts pass.

**Cost.** A session that meets such an error, even a late cancel, is pooled no more. One `sigsetjmp` for each report; unmeasured.

**Checked independently.** For 25 s, nine sessions with 60 prepared statements, two sequences and timeouts down to 1 ms moved under a storm of cancels, by key and by process id, and of reloads. In 11,572 answers none was wrong, no session ended, and nothing crashed.

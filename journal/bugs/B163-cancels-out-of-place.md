# B163: a cancel stopped a later statement, or was reported as failed

**Found by** independent testing of the gateway.

| How it showed | Cause | Fix |
|---|---|---|
| A Parse and Flush were cancelled as they waited, and a statement three seconds later got 57014 | The cancel was owed until the next ReadyForQuery | It is also forgotten after a Flush with nothing behind it |
| libpq 17 reported a cancel at the analysts' port as failed | The gateway closed the connection without TLS's close_notify | It sends that |
| In a `restart`, a cancel waits until the last session has moved, and hits the next statement | The new process accepts nothing until then | It accepts at once, and only logins wait. It passes a cancel that it has no session for to the old process, and waits for its word |

**Tests.** `tests/bugs/clients/analysts_cancel_is_reported_as_failed.sh`. `tests/bugs/leads/cancel_hits_a_later_statement.sh` has the first and third cases. It found the pause by a request for TLS that got no answer, and now does by a login.

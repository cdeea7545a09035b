# W150: a restart ran requests that their clients had given up

**Found by** independent testing of the fix of B158, which brought it.

**How it showed.** A queued request whose client had just closed its connection was committed by the gateway's new process.

**Cause.** A client that has shut its side by the first look is taken never to have meant to wait. The new process looked afresh.

**Fix.** The session takes along that its client had waited, in a flag that older processes pass over.

**Test.** `tests/bugs/moves/restart_runs_requests_that_clients_gave_up.sh`.

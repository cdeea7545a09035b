# B182: `statement_timeout` counts a cursor's pauses

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** Each `FETCH` from the row store is quick, and yet one gets 57014.

**Cause, by reading.** The timeout is passed on to the row store, which runs the whole cursor as one Execute.

**Fix.** The row store's backends ignore their own `statement_timeout`. The node already keeps that time for each `FETCH`, and stops the backend by closing its connection.

**Test.** `tests/bugs/drivers/statement_timeout_counts_a_cursors_pauses.sh`, which fails at d792f16.

# W13: the unnamed statement was parsed again with other types

**How it showed.** Describe, `ALTER … TYPE real`, then Bind: a binary 100 was stored as 1.4e-43.

**Cause.** The gateway kept the client's Parse and sent it again to the next backend, with its types left open.

**Fix.** The gateway no longer reads Parse or Bind. The shim finds PostgreSQL's own unnamed statement, and reports it as it does a named one: the text, and the types of the parameters and the result.
When the session moves in, the shim has an empty statement parsed and fills that in (`unnamed.c`). Keeping the backend from Parse to the first Bind would have left a second Bind wrong.

**Test.** `gateway`: `moving::the_unnamed_statement_moves_as_postgresql_has_it`, seen to fail on a6a0212. The script passes.

**Cost.** A session that has an unnamed statement pays, at each move, for an empty transaction and for parsing its text, and the text travels back to the gateway. Unmeasured. Version 5 of the pooling protocol.

**A hole in the fix.** The gateway now passes a request's header on before its body. The shim did not count that as a request begun, so a client that paused there was not parked and held its turn.
`admission::clients_that_pause_at_the_start_of_a_request_keep_nobody_out` showed it. A request now begins with its first byte.

**Checked independently.** 40 random runs of 150 steps by three sessions, against a direct connection and stock PostgreSQL, with Parse, Describe and Bind of the unnamed statement. None differed. 30 sessions of psycopg, or of asyncpg with and without its cache, still shared four backends.

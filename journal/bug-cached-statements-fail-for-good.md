# A driver's cached statement failed for good

Found by independent testing of the drivers.

| How it showed | Cause | Fix |
|---|---|---|
| After `ADD COLUMN`, each `SELECT *` of asyncpg's failed with "cached plan must not change result type" | Drivers know that error by its routine, which we did not send | It is sent |
| After `SET TIME ZONE`, a statement that needs the row store got 0A000 | The row store reads the text anew, so its literals might mean something else | A statement with no quoted literal falls back in any zone. One that has one is still refused |

Neither costs anything. A line of `fallback.sql` expected the second refusal. It now expects PostgreSQL's rows, and two statements with literals expect the refusal.

**Tests.** `analytic fallback::a_driver_can_tell_that_it_must_prepare_again` and `a_statement_with_no_literal_falls_back_in_any_time_zone`. Both fail at 2422e60.

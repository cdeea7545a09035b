# W139: FETCH ignored the driver's limit on rows

Found by independent testing of the drivers.

asyncpg's `fetch(2)` on `FETCH ALL` gave 10 rows. A `FETCH` ran as a command, which got no limit from the Execute message, and whose portal was then dropped.

**Fix.** A `FETCH` claims its cursor's next rows, and its portal sends them in parts. Any other use of the cursor first passes over the unsent ones, so the cursor stands where PostgreSQL's does.
Storing the rows, as PostgreSQL does, would take memory without bound for `FETCH ALL`.

**Cost.** Reading on from a half-read `FETCH`, after its cursor was used again or closed, gets 0A000.

**Tests.** `tests/bugs/drivers/fetch_ignores_the_drivers_limit_on_rows.sh`, which fails at 2422e60, and `analytic protocol::a_fetch_is_sent_in_parts_and_moves_its_cursor_past_them_all`.

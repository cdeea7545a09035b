# B179: a new time zone closed the row store to cached statements

Found by independent testing of the drivers.

After `SET TIME ZONE`, a prepared statement that needs the row store got 0A000. The row store reads the text anew, so its literals might mean something else.
Now a statement with no quoted literal falls back in any zone. One that has one is still refused. It costs nothing.

A line of `fallback.sql` expected the refusal. It now expects PostgreSQL's rows, and two statements with literals expect the refusal.

**Test.** `analytic fallback::a_statement_with_no_literal_falls_back_in_any_time_zone`, which fails at 2422e60.

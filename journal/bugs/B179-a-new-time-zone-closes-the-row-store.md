# B179: a new time zone closed the row store to cached statements

Found by independent testing of the drivers.

After `SET TIME ZONE`, a prepared statement that needs the row store got 0A000. The row store reads the text anew, so its literals might mean something else.

**Fix.** The row store reads the statement under the settings that it was prepared with, and then under those of now. The shim compares the two trees, and refuses only if they differ.
A first fix let through only text with no quoted literal.

**Cost.** A second parse of such statements.

**Tests.** `tests/bugs/drivers/new_time_zone_closes_the_row_store_to_cached_statements.sh`, and `analytic fallback::a_statement_whose_literals_mean_the_same_falls_back_in_any_time_zone`.

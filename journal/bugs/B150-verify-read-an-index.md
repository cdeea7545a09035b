# B150: `verify` read an index in place of its table

Found by independent testing. [Verifying in pieces](../215-verify-and-restore-in-pieces.md) turns sequential scans off, so that each piece is read by its addresses.
A table of one piece has no such condition. If an index had all its columns, PostgreSQL read that instead, and `verify --at` passed a table whose pages were gone.

Index-only scans are now off too. No other scan of an index is possible without a condition on its columns, or an order.
The script is `tests/bugs/command/verify_reads_an_index_in_place_of_its_table.sh`.

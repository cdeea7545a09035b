# W162: JDBC's dates still swapped day and month

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** It happened if the database stored a `DateStyle` and the files could not be read or believed, and under `ALTER ROLE ALL`.

**Cause.** The server's order was worked out from layers of settings. An unknown one counted as equal, and that of all roles as the server's.

**Fix.** Each side is asked by a login that gives only a style, as JDBC does. The reckoning is gone.

**Test.** `tests/bugs/runbook/import_still_swaps_day_and_month.sh`.

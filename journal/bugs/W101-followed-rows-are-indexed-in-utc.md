# W101: followed rows were indexed in UTC

**How it showed.** Found by independent testing. A source had a stored time zone, and an index on a timestamp's day by a function that is declared immutable. After a cutover that passed, one day had 19 rows in the copy and 24 at the source.

**Cause.** [W42](W42-an-index-built-under-other-settings.md) was mended for the first copy alone. The session that applies changes kept the settings under which values are printed.

**Fix.** That session has the database's own settings, since the printed values are read alike under any. A row with no key is found by its text, so only that search runs under the others.
The first copy's comparison of such indexes says nothing of later rows, so `cutover` repeats it, once the writers are let in.

**Test.** `a_change_is_indexed_under_the_databases_settings_and_a_cutover_reports_any_other`, which fails on the older build. The finder's script passes too.

**Cost.** Thirteen `SET`s and `RESET`s for each update or delete in a table with no key, beside its scan.

# W22: `verify` passed over a table that the columnar view lacks

**How it showed.** It listed the table as left out, said that the views agree, and exited 0.

**Cause.** It took every 0A000 from the analytic endpoint for a stated limit, and that is also the code for a relation that only PostgreSQL knows.

**Fix.** No error of the endpoint is an excuse any more. PostgreSQL's catalog gives the reasons to leave a table out, but for one that only ours can:
defaults that are too large. Two more gaps of the kind are closed. A database that the columnar catalog lacks at the position passed as "dropped since".
And parents, which have no rows to compare, were not looked for at all; each must now be there with its partitions or heirs.

**Test.** `analytic/verify`: `a_table_that_the_columnar_view_lacks_is_a_failure`. The missing database has no test, since no way is known to bring it about.

**Cost.** One more catalog query for each database. Unmeasured.

**Checked independently.** Healthy tables of many kinds passed, and so did tables in system schemas and a detached partition. A lost materialized view, empty parent or heir failed.
Two holes were found: a lost view was not looked for, and a column whose type was lost was left out as not interpreted. Both now fail. So does a relation that only the columnar
view has, or that has another name, other columns or other heirs there; no way is known to bring those about. Test: `a_type_or_a_view_that_the_columnar_view_lacks_is_a_failure`.

**Checked independently, again**, for false failures, and none was found. `verify` passed with extensions' views and types, row types as columns, tables and views without
columns, foreign and unlogged partitions, foreign and temporary heirs, a pending detach and prepared DDL, and 25 times while a hundred schemas were made,
altered, rewritten, renamed and dropped.

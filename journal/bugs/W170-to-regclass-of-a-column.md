# W170: to_regclass missed a temporary table

**Found by** independent testing of the fix of B220. It is in 1669b5b too.

**Cause.** Only constants and parameters were searched for a temporary table's name, so one from a column gave null.

**Fix.** The function itself refuses such a name as it runs.

**Test.** `tests/bugs/reports/to_regclass_misses_a_temporary_table.sh`, which fails at 2422ca2.

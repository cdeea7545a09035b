# W157: a volatile function missed its statement's rows

**Found by** independent testing of analysts' programs, at 1669b5b.

**How it showed.** `INSERT … SELECT next_number()` into a temporary table gave 1, 1, 1 for 1, 2, 3.

**Cause.** The body takes the call's place, and reads the table as it was.

**Fix.** If functions read the table that is changed, the catalogs are asked whether one is volatile, and then it is refused. One row of `VALUES` cannot tell, and still works.

**Test.** `tests/bugs/programs/function_misses_its_own_statements_rows.sh`, which fails at 1669b5b.

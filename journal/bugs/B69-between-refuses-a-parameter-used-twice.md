# B69: `BETWEEN $1 AND $1 + interval '1 day'` was refused

**How it showed.** In mending [W45](W45-rows-that-postgresql-cannot-type.md). It is an everyday way to ask for one day.

**Cause.** Both bounds were read before either was compared, so `$1` had no type yet in the sum.

**Fix.** 26a6727. As in PostgreSQL, one comparison is read after the other, and the first gives `$1` its type.

**Test.** Two cases in `corners.sql` that must be answered, and the pairs of `parameters.txt`.

**Cost.** None measured.

**Checked independently**, with W45: `BETWEEN` with `NOT`, `SYMMETRIC`, rows and parameters, over columns of 18 types.

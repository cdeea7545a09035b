# B214: `cutover` shut out a writer that it did not see

**Found by** independent testing of the fix of C63, which missed it.

**How it showed.** It copied `NOLOGIN` for a `NOINHERIT` role that writes by `SET ROLE`. It copied a lost membership if the database had any `SECURITY DEFINER` function.

**Cause.** It asked only whether the role itself could write in any way.

**Fix.** It counts the roles that one can become. Losing any one way stops it: grants of its own, grants to everybody, or such functions.

**Test.** `tests/bugs/moves/cutover_shuts_out_a_writer_that_it_does_not_see.sh`.

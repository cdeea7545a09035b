# W148: a view's row shifted its fields

**Found by** independent testing of readers beside migrations.

**How it showed.** After one attribute of a type was dropped and another added, `ROW(…)::type` in a view gave each later field its neighbour's value.

**Cause.** The stored tree has an argument for each field of then, and all were written out by their places.

**Fix.** They are written by the numbers of today's fields, with null for added ones. Functions, policies and checks share that code.

**Test.** `tests/bugs/readers/view_shifts_a_rows_fields_after_a_drop.sh`, which fails at d792f16.

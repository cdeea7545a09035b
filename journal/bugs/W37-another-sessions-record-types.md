# W37: a function failed by the types that another session had given its record

**How it showed.** In the check of [W34](W34-a-pooled-session-still-differs.md). A function reads `it.v` of a `record`. One session filled it with a number, and the next with a boolean.
That one got 42804, "type of parameter 4 does not match that when preparing the plan". A backend of its own answers.

**Cause.** Sessions with equal settings share compiled functions, and a plan keeps the type that a field had at its first run.

**Fix.** A function that reads the fields of an untyped record is compiled anew when the next session moves in (`caches.c`). A trigger's `NEW` and `OLD` do not count.

**Test.** `gateway`: `moving::a_records_fields_do_not_have_the_types_that_another_session_gave_them`, seen to fail on a326dd2. Checked independently with a record in nested functions, which held, and after `ALTER TABLE`, where only a backend of its own fails.

**Cost.** Such a function, as one with `FOR it IN SELECT`, is compiled and planned for nearly every transaction of a pooled session; unmeasured.

# C55: nested windows took exponential time to prepare

**Found by** independent testing of the admitted wrong answers.

**How it showed.** With a parameter, 24 levels were not prepared in 20 s.

**Cause.** A `RANGE` frame read the `ORDER BY` that it inherits once more, to learn its type, and so twice at each level.

**Fix.** It takes the keys that have been read.

**Test.** `tests/bugs/answers/nested_windows_take_exponential_time_to_prepare.sh`, which fails at d792f16.

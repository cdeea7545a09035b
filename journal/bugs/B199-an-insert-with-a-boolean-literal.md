# B199: an insert with a boolean literal

**Found by** independent testing of the fix of W128, which brought it.

**How it showed.** An analyst's `INSERT` that needs the row store is refused if it has `'t'::boolean`.

**Cause, by reading.** Presumably the literal comes back as `true`, and fails the comparison in `query.rs`.

**Fix.** Where the text reads back with `true` or `false` in the place of that cast, the cast is written in, and the text is checked again. Taking the two for equal was dropped, since they give a column different names.

**Test.** `tests/bugs/again/insert_with_a_boolean_literal_is_refused.sh`, which fails at d792f16.

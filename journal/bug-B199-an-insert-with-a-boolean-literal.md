# B199: an insert with a boolean literal

**Found by** independent testing of the fix of W128, which brought it.

**How it showed.** An analyst's `INSERT` that needs the row store is refused if it has `'t'::boolean`.

**Cause, by reading.** Presumably the literal comes back as `true`, and fails the comparison in `query.rs`.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/insert_with_a_boolean_literal_is_refused.sh`, expected to fail.

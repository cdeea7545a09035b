# B201: a constant in a temporary view

**Found by** independent testing of the fix of W127, which brought it.

**How it showed.** A `tsquery` constant in another session's temporary view fails `import`.

**Cause, by reading.** The check of constants also reads temporary objects, which no dump has.

**Fix.** It passes over whatever has its address in a temporary schema. That covers rules, defaults, checks, policies and functions alike.

**Test.** `tests/bugs/again/import_fails_on_a_temporary_views_constant.sh`.

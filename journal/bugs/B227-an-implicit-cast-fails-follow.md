# B227: an implicit cast failed `import --follow`

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** With an implicit cast from `int` to `text`, its own SQL got "operator is not unique".

**Cause.** It joined a number to a text by `||`.

**Fix.** Such operands are cast first.

**Test.** `tests/bugs/runbook/follow_fails_on_an_implicit_cast.sh`.

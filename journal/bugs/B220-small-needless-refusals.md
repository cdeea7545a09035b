# B220: small needless refusals for analysts

**Found by** independent testing of the fixes of W128, W134, W149 and B45, which brought them. Each was seen on 15 and on 18.

**How it shows.**

- After `ALTER COLLATION … RENAME`, a prepared statement gets "cached plan must not change result type".
- `SAVEPOINT y; SET TRANSACTION READ ONLY; RELEASE y; CREATE TEMP TABLE …` gets 25006. PostgreSQL allows it.
- With a temporary table `"Up"`, `to_regclass('up')` is refused.
- After the label `b` is renamed, a temporary table's `DEFAULT 'a'` is refused, in words about a domain or a serial column.
- A role with four of the row store's cursors open waits 5 s for a plain division by zero.

| Cause | Fix |
|---|---|
| A result's collation was compared by name | By its oid |
| `READ ONLY` outlived a savepoint, as other settings do | It is put back on release |
| Names were searched for without case | The argument of `to_regclass` is read as SQL reads it |
| Any renaming forgot an enum's defaults | They are spelled anew |
| The second opinion queued behind the role's own cursors | It then takes a turn for the catalogs |

**Test.** `tests/bugs/analysts/small_needless_refusals.sh`, which fails at 1669b5b.

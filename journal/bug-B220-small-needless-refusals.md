# B220: small needless refusals for analysts

**Found by** independent testing of the fixes of W128, W134, W149 and B45, which brought them. Each was seen on 15 and on 18.

**How it shows.**

- After `ALTER COLLATION … RENAME`, a prepared statement gets "cached plan must not change result type".
- `SAVEPOINT y; SET TRANSACTION READ ONLY; RELEASE y; CREATE TEMP TABLE …` gets 25006. PostgreSQL allows it.
- With a temporary table `"Up"`, `to_regclass('up')` is refused.
- After the label `b` is renamed, a temporary table's `DEFAULT 'a'` is refused, in words about a domain or a serial column.
- A role with four of the row store's cursors open waits 5 s for a plain division by zero.

**Cause.** Not traced.

**Open.** No fix was tried, and it has no script.

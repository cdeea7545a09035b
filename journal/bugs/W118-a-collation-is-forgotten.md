# W118: EXCEPT ALL, INTERSECT ALL and NULLIF forgot a collation

Found by independent testing of the engine, with generated queries.

**How it showed.** Under a collation that ignores case, `{box, Box, BOX, crate, Crate} EXCEPT ALL {box, box}` had one row for three. `NULLIF(a, b)` sorted by the default collation when only `b` had its own.

**Cause.** Both are rewritten to other constructs. The copies of a row were numbered by a bare column, which has no collation, and then grouped under the collation.
`NULLIF` becomes a `CASE`, whose collation comes from its results, and `b` is only in the condition.

**Fix.** The numbering takes the collation of the result's column. `NULLIF` takes that of a call of both operands, explicit if either is. The other callers of `equality_key`, `order_key` and `choose` were read, and none has the mistake.

**Cost.** None.

**Test.** `crates/olap/sql/tests/sql/collations.sql`, which `differential` and `sql` run.

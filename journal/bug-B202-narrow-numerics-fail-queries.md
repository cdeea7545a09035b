# B202: narrow numerics fail queries

**Found by** independent testing of the fix of W114, which brought it.

**How it showed.** Other engines fail some plain queries on a `numeric` with no precision, whose served type is narrow. A `numeric` with no precision is served with so few digits that DuckDB overflows in a product, and a bound above the values is an error. 2422e60 answers all of these. The control declares 38 digits.

**Cause, by reading.** Its decimal has only a few more digits than its values.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/narrow_numerics_fail_plain_queries.sh`, expected to fail.

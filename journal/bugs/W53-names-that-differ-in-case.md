# W53: DuckDB read the table whose name differs only in case

Found by independent review.

**How it showed.** A join of `"Stock"` and `stock` read the first twice. So with schemas.

**Cause.** DuckDB keeps loaded tables by their names without regard to case, and so does Spark's caching catalog.

**Fix.** The catalog refuses a table if any other relation of the database has the same schema and name but for case, and names that one. The status is
400, since DuckDB hides the message of a 404. pyiceberg keeps no such cache, and is served. DuckDB could not load a table with two such columns at all, so those
get their numbers appended, and the names that we add are unique whatever their case.

**Test.** `exactness/comparisons`: `names_are_not_taken_for_others`.

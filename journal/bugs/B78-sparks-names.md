# B78: Spark had no metadata tables, and no names with a space

Found by independent review.

**Cause.** Java's client first asks for `t.snapshots` as a table in the namespace `public.t`, and goes on only after `NoSuchTableException`. We answered
`NoSuchNamespaceException`. It also sends a space in a path as `+`.

**Fix.** Loading a table has the one 404 that the specification gives it. A `+` in a URL is a space, before the path is decoded.

**What failed.** The first fix tried the name as it came, and then with spaces. With the tables `"a+b"` and `"a b"`, Spark would have been given the
first for the second. DuckDB, pyiceberg and Java all send a plus as `%2B`, so nothing need be guessed.

**Test.** `exactness/comparisons`: `names_are_not_taken_for_others`.

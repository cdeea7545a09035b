# W155: two small differences of temporary tables

**Found by** independent testing of readers beside migrations, at d792f16. Each was seen once, and not tried again since.

**How it shows.** A view loses the modifier of `interval '1' year`, so a temporary table that is made of it does not cut later values. And a temporary table keeps a column after `DROP TYPE … CASCADE`.

**Cause.** By reading, the first is in `pgformat/src/view/expression.rs`. The second was not traced.

**Open.** No fix was tried, and it has no script.

# W146: Spark gives NULL for a large default beside a `numeric` with no precision

**Found by** independent testing of the fix of W114.

**How it showed.** docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error." A `numeric` with no precision is served with few whole digits. Spark casts the default of lag and lead to that type, and makes it null. The control has a default that fits.

**Open.** No fix has been tried. It has no test here, since the project does not install Spark.

# W155: two small differences of temporary tables

**Found by** independent testing of readers beside migrations, at d792f16. Each was seen once, and not tried again since.

**How it shows.** A view loses the modifier of `interval '1' year`, so a temporary table that is made of it does not cut later values. And a temporary table keeps a column after `DROP TYPE … CASCADE`.

**Cause.** A constant's modifier was not written into a view's SQL, and only an interval's constant has one. The primary does not know of an analyst's tables, and only a missing enum was looked for.

**Fix.** An interval's modifier is written, so the engine also takes casts to one in views. A table notes the users' types and collations of its columns, and is refused once one is gone.
Dropping the column was not chosen: without `CASCADE` PostgreSQL would have kept the type, and the node cannot tell which was asked. The script also showed that a refused table could not be dropped. Now it can.

**Test.** `tests/bugs/analysts/temporary_table_misses_a_modifier_and_a_drop.sh`, which fails at 1669b5b.

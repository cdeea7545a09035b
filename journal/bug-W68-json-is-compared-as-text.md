# W68: other engines compare `jsonb` and its like by their text (open)

**Found** by the independent check of W50's fix. It is no regression.

**How it showed.** In DuckDB, `j = '{"kg":1}'` finds none of two rows, and likewise for a range or a MAC address in another spelling. `count(DISTINCT j)` tells `1.0` from `1`.

**Cause.** These types are published as PostgreSQL's text, under their own names. `interval` and `citext` had the same fault, and became `c__text`, so that a query which does not know fails.

**Not done.** The same renaming is one line in `Form::of`, and has a migration already. But it would rename every `jsonb` column, which other engines mostly read whole or take apart, and get right.
Iceberg's `variant` would keep the name and the meaning, once readers have it. Neither was tried.

The same check found that a column which had become `Wait__text` left its name to a twin, `wait`, which DuckDB then read in its place. That is mended: the twin is renamed too.

# W68: other engines compare `jsonb` and its like by their text

**Found** by the independent check of W50's fix. It is no regression.

**How it showed.** In DuckDB, `j = '{"kg":1}'` finds none of two rows, and likewise for a range or a MAC address in another spelling. `count(DISTINCT j)` tells `1.0` from `1`.

**Cause.** These types are published as PostgreSQL's text, under their own names. `interval` and `citext` had the same fault, and became `c__text`, so that a query which does not know fails.

**Mended** by turning the rule round. A type that is served as its text is `c__text`, unless its text is known to be its value: `json`, `xml`, bit strings and enums.
So `timetz`, `tsvector` and the geometric types are covered too, and so is the next type. Stored tables are written anew by W50's migration.

| Option | Why not, or why |
|---|---|
| Leave `jsonb`, since engines mostly take it apart, and get that right | `=`, `DISTINCT`, `GROUP BY` and joins would stay silently wrong |
| Serve a canonical text | It mends `DISTINCT`, but not a literal in another spelling, and `->>` would lose `1.0` |
| Iceberg's `variant` | It would keep the name of `jsonb` alone, and a reader that lacks the type could lose the whole table. Not tried |
| **Rename** | A program that names such a column fails once, and the error offers the new name |

**Tests.** `columnar/other_engines_compare_json_as_text` failed before the fix. `values_compare_as_in_postgresql_or_are_not_under_their_columns_name` has each kind.

The same check found that a column which had become `Wait__text` left its name to a twin, `wait`, which DuckDB then read in its place. That is mended: the twin is renamed too.

# U4, first half: a correlated `unnest ... LIMIT 1` gave any element

**How it showed.** `(SELECT u FROM unnest(list) u LIMIT 1)` on a large table, where PostgreSQL gives the first element.

**Cause.** A correlated subquery is run for all outer rows at once, and its rows were then numbered without an order.

**Fix.** A correlated function that is alone in its `FROM`, or in a select list, passes on the order of its elements, as a sorted subquery does.

**Test.** The last part of `crates/olap/sql/tests/sql/order.sql`.

**Cost.** The elements are sorted by their places. It was not measured.

**Checked independently.** On 60,000 rows: `LIMIT` and `OFFSET`, `ARRAY`, `string_agg`, `jsonb_array_elements`, `regexp_split_to_table`, series, two arrays
at once, `WITH`, `UNION ALL` and `LATERAL` all kept PostgreSQL's order. A function that is joined to something else inside the subquery does not. docs/sql.md leaves that order open.

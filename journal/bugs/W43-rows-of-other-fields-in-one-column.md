# W43: rows of other fields in one column were all read as the first

**How it showed.** In mending [W38](W38-fields-domains-in-binary.md). `CASE WHEN n = 1 THEN ROW(n) ELSE ROW(a_date) END` gave `(2000-01-02)` for `(1)`, in text too, and the longer of two rows lost a field.
The same held for `UNION`, for the keys of rows' JSON, and for the rows of two tables, which PostgreSQL does not mix.

**Cause.** In PostgreSQL each record has its own type. Here a column has one, and a conversion between any two records only changed the label. The check that was to refuse it came after that, and never applied.

**Fix.** The conversion itself refuses with 0A000, unless the fields have the same names and base types. `text` and `varchar` count as one. A table's rows mix with no others.
A field that is taken from a record is plain `numeric` unless its scale is declared, since the column's other records may have another: that failed with XX000.

**Test.** Six cases in `corners.sql`, and the text and JSON forms in `rows.txt`.

**Cost.** Some mixtures that printed rightly by luck are refused, such as `ROW(a_date)` with `ROW('2020-01-01')`. A cast of the field mends the query.

**Checked independently.** Some 260 new statements on rows and collations were compared in text with PostgreSQL, before the fix and after. Comparisons of tables' rows and `json_agg` over rows were as before.
But the fix refused ordinary ones: a bare `NULL` or a `0` in one of the rows of a `UNION ALL`, `VALUES`, `ARRAY`, `COALESCE` or `lag`'s default.
Now such rows get one type, if each field prints the same in it (`bind/row.rs`). They have no binary form and cannot be compared, since each keeps its own types in PostgreSQL. Four cases in `corners.sql` must be answered.
Arrays of two tables' rows could also be compared, which PostgreSQL rejects. That is refused.

That change was checked independently with the statements on rows of [W45](W45-rows-that-postgresql-cannot-type.md). None got another answer than PostgreSQL's.

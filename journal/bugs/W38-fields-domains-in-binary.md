# W38: in binary, a composite named its fields' base types

**How it showed.** asyncpg failed on any row with a composite that has a field of a domain: "unexpected data type of composite type attribute". The row endpoint served it.

**Cause.** A composite was sent as a record of the base types. PostgreSQL names each field's own type, and the elements' domain in an array.

**Fix.** The fields' domains, which the catalog has since [W35](W35-type-modifiers-of-results.md), are sent. So are those of a table's or a view's whole row.

**Test.** Five lines of `analytic/domains.sql`.

**Cost.** None.

**Checked independently.** `sql/unnamed_row_names_base_types` showed two cases that were left. `ROW(email)` named the base type. A field of a domain over an array of a domain named the array's type, and its elements the outer domain.

**Mended later.**
- A result column that holds rows has a second type, which only its binary form goes by (`Binder::in_binary`). A record's domains are those that the binder had noted, and the elements' domain is found by the array's type, so no format changes.
- A table's row within a record now names the table's type, and a bare literal `unknown`, as in PostgreSQL.
- One column can hold records of different domains, as by `CASE`. Following them through every construct was not built: if any two records of a statement have the same base types and disagree, their binary form is refused with 0A000.
- The test is 17 more lines of `analytic/domains.sql`. The script passes.
- It costs that refusal, also where the two records never meet, as in `SELECT ROW(email), ROW(name)`. Text is as before.

**Checked independently, again.** Of 78 statements that were checked independently in binary, 60 matched, 16 were refused and two named other types: `sql/rows_of_one_column_name_other_types`.

**Mended at last.** A record had a binary form unless a reason against it was seen. Now it has one only if all of this holds, and is refused with 0A000 otherwise:
- It was noted where it was made, with each field's domain. Before, a record that was not noted was taken to have none.
- Every record of the statement that it may stand for names the same type for each field. Which those are is no longer a guess: one rule, `cast::is_read_alike`, says both that
  and which records may be converted to each other at all ([W43](W43-rows-of-other-fields-in-one-column.md)).
- No field's domain is unknown. That now includes a field that was taken from a literal's row, a parameter after it was cast to a domain, and a composite from a catalog that lacks its domains (by reading).

A literal with `COLLATE` stays untyped ([W44](W44-a-literal-with-a-collation.md)). A parameter that would take a domain with no constraints lost it once it had its value, and is now refused like [the others](W39-a-parameter-of-a-domain.md).
That a field has no domain still rests on the binder's account of expressions, which is what the generated test checks.

**Test.** `analytic/statements`: `generated_rows_are_sent_as_by_postgresql_or_refused` draws 600 queries from `rows.txt` and compares their bytes. `a_row_names_no_other_type_for_a_parameter_than_postgresql`, and three lines of `domains.sql`.
All three tests were seen to fail without the fix, the first for 22 queries.
Of 8,000 more queries from that grammar, in text and in binary, none named another type. A tenth were refused. Five differed otherwise: two got rows where PostgreSQL has an error, which is mended
([W45](W45-rows-that-postgresql-cannot-type.md)), one in which of two equal values `INTERSECT` keeps, and two in the flag for nulls of a slice that has none, which PostgreSQL copies from the whole array.

**Cost.** More refusals in binary: `ROW(ps), ROW(ARRAY[n])` or `ROW(a_text), ROW(a_varchar)` in one statement. In any format, `lag(d, 1, $1)` and `array_position(ds, $1)` for a domain with no constraints.

**Failed on the way.** The first version compared every two records to their full depth, and did not stop on a timeout. `no_statement_ends_a_large_node_or_outlives_its_timeout` caught it, with 4,900 nested rows.

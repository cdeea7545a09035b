# W38: in binary, a composite named its fields' base types

**How it showed.** asyncpg failed on any row with a composite that has a field of a domain: "unexpected data type of composite type attribute". The row endpoint served it.

**Cause.** A composite was sent as a record of the base types. PostgreSQL names each field's own type, and the elements' domain in an array.

**Fix.** The fields' domains, which the catalog has since [W35](bug-W35-type-modifiers-of-results.md), are sent. So are those of a table's or a view's whole row.

**Test.** Five lines of `analytic/domains.sql`.

**Cost.** None.

**Checked independently.** `sql/unnamed_row_names_base_types` showed two cases that were left. `ROW(email)` named the base type. A field of a domain over an array of a domain named the array's type, and its elements the outer domain.

**Mended later.**
- A result column that holds rows has a second type, which only its binary form goes by (`Binder::in_binary`). A record's domains are those that the binder had noted, and the elements' domain is found by the array's type, so no format changes.
- A table's row within a record now names the table's type, and a bare literal `unknown`, as in PostgreSQL.
- One column can hold records of different domains, as by `CASE`. Following them through every construct was not built: if any two records of a statement have the same base types and disagree, their binary form is refused with 0A000.
- The test is 17 more lines of `analytic/domains.sql`. The script passes.
- It costs that refusal, also where the two records never meet, as in `SELECT ROW(email), ROW(name)`. Text is as before.

**Still open.** Of 78 statements that were checked independently in binary, 60 matched, 16 were refused and two named other types: `sql/rows_of_one_column_name_other_types`.
By reading, `domains_of_record` does not compare the domains of arrays' elements. No fix has been tried.

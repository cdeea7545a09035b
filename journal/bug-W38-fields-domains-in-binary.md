# W38: in binary, a composite named its fields' base types

**How it showed.** asyncpg failed on any row with a composite that has a field of a domain: "unexpected data type of composite type attribute". The row endpoint served it.

**Cause.** A composite was sent as a record of the base types. PostgreSQL names each field's own type, and the elements' domain in an array.

**Fix.** The fields' domains, which the catalog has since [W35](bug-W35-type-modifiers-of-results.md), are sent. So are those of a table's or a view's whole row.

**Test.** Five lines of `analytic/domains.sql`.

**Cost.** None.

**Still open.** A row with no named type, `ROW(email)`, still names the base type. The values are the same. A field of a domain over an array of a domain is not named rightly either.

**Checked independently.** `sql/unnamed_row_names_base_types` shows both. In the second, the field names the array's type, and its elements the outer domain. The catalog keeps one domain for each field, and this needs two.

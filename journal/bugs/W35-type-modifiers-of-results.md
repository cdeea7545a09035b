# W35: result columns had other type modifiers than PostgreSQL's

**How it showed.** The check of [W26](W26-answers-in-place-of-errors.md) found three cases. Of 2,244 generated expressions over types with modifiers and domains over them,
about a fifth were described otherwise. The values were the same.

**Cause.** An array that a query makes, and a recursion's columns, dropped the modifier. A domain's value kept it when converted to its base type, and lost it in `lag` and the like.

**Fix.** One rule says when values keep a modifier together (`shared_type`), for `CASE`, `UNION`, `ARRAY` and recursions. A result column of a domain gets the domain's.
So a recursion may now pass on its own `varchar(n)` column, which was refused. The whole row of `unnest` of a composite has that type, where it had `record`.

**Test.** `analytic/statements`: `an_array_of_a_domains_values_has_postgresqls_type`. In 413 more queries no value was cut or rounded by a modifier that it should not have.

**Cost.** None measured.

**Checked independently, and mended further.** 73 of the 2,244 still differed, and now none does; 64 are refused. The catalog has the length of a `bit` or `varbit` and the domains of a composite's fields.
A cast to a domain or a composite pads or cuts bits to that length. Both are only in the type that queries see, so rows of older cuts still fit.
`NULLIF(NULL, composite)`, and an array of the whole rows of `unnest` of a domain over a composite, are refused. The cases are in `domains.sql`. This has not been checked by another.

**Its cost.** The lake's records have format 6, and the feed has version 7. Clusters of a6a0212 and 22a2756 with such columns came up with the same rows, and `verify` passed.
One of 22a2756, whose format was never released, describes a table as before until that is altered.

**Rows that a query makes.** A table's whole row, or `ROW(...)`, did not keep its fields' domains, so `lag((r).c)` had another modifier. The binder now notes them for each row that it makes, and finds them
again by the row's type, which all its copies share. A field of any other row is refused if a domain with a modifier is over its type. No format changes, and an array or `pg_typeof` of such a field is now answered.
There are 32 more cases in `domains.sql`, which fails without the fix.
Checked independently: of about 50 queries on rows' fields, in a database with such domains, none is newly refused or gives other rows. Their modifiers were not compared.

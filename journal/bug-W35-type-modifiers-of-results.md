# W35: result columns had other type modifiers than PostgreSQL's

**How it showed.** The check of [W26](bug-W26-answers-in-place-of-errors.md) found three cases. Of 2,244 generated expressions over types with modifiers and domains over them,
about a fifth were described otherwise. The values were the same.

**Cause.** An array that a query makes, and a recursion's columns, dropped the modifier. A domain's value kept it when converted to its base type, and lost it in `lag` and the like.

**Fix.** One rule says when values keep a modifier together (`shared_type`), for `CASE`, `UNION`, `ARRAY` and recursions. A result column of a domain gets the domain's.
So a recursion may now pass on its own `varchar(n)` column, which was refused. The whole row of `unnest` of a composite has that type, where it had `record`.

**Test.** `analytic/statements`: `an_array_of_a_domains_values_has_postgresqls_type`. In 413 more queries no value was cut or rounded by a modifier that it should not have.

**Cost.** None measured.

**Still open.** 73 of the 2,244 differ, and `sql/some_results_are_described_otherwise` has one of each kind. The nodes' catalog has neither the length of a `bit` or `varbit` column nor the domain of
a composite's field, so those take a new format of the lake and the feed, which was not attempted. A recursion over either can be answered where PostgreSQL gives 42804 for its modifier.
`NULLIF(NULL, composite)`, and an array of the whole rows of `unnest` of a domain over a composite, have another row type.

# W50: other engines compared sums as text, and `char(n)` with its padding

Found by independent review.

**How it showed.** In DuckDB the greatest stored `sum()` was 900.00 and not 12000.00, and `segment = 'RETAIL'` found no row of a `char(10)`.

**Cause.** Every type without a counterpart in Iceberg was the string that PostgreSQL prints, which need not compare as the value does.

**Fix.** By kind, and the same in arrays and domains:

| The text | Types | Now |
|---|---|---|
| stands for a number | `numeric` with no precision or with an odd one, `money` | A decimal ([100](../100-a-decimal-for-a-numeric-with-no-precision.md)) |
| has padding that does not count | `char(n)`, `bpchar` | Trimmed |
| differs between equal values | `citext`, nondeterministic collations, `interval` | Named `c__text`, so a query that names `c` fails |

Lower-casing a `citext` would have changed the values that are read, and `email = 'A@b'` would still have missed.

**Left as it is.** Order among strings is the engine's: for collations, enums, ranges and addresses. Equality is right for these, and is what they are
mostly used for. Renaming them would fail nearly every query on any table. `jsonb` that differs only in a number's last zeros is unequal as text.
That equality is right was too much to say: see [W68](W68-json-is-compared-as-text.md).

**Test.** `exactness/comparisons`, and `exactness/older_lake` for what 7f11d97 wrote. `outside.py` now compares numerics without their last zeros and
`char(n)` without its padding, which other engines no longer get. The analytic endpoint and `verify` are still compared to the byte.

**Cost.** Queries that name such a `citext` or `interval` must change. A literal with spaces at its end no longer matches a `char(n)`.

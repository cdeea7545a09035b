# W44: a literal with `COLLATE` was taken for `text`

**How it showed.** In mending [W38](W38-fields-domains-in-binary.md). `a_citext = 'a' COLLATE "C"` missed the row with `A`, also with a parameter. Comparisons with a `char(n)` differed from PostgreSQL's too,
and so did the type of `coalesce('a' COLLATE "C", a_varchar)`.

**Cause.** `COLLATE` made its operand `text`. PostgreSQL leaves it untyped, and puts the clause back on top once it has a type.

**Fix.** The same here.

**Test.** Three cases in `corners.sql`, and one in `domains.sql`. Another 30 statements with such literals were compared by hand.

**Cost.** None measured.

**Checked independently.** Some 60 statements with `COLLATE` on a literal or a parameter were compared with PostgreSQL. None that was answered rightly before is refused.
`an_int = $1 COLLATE "C"` was prepared and then failed with 42804, and `concat($1 COLLATE "C")` was answered where PostgreSQL has 42P18. Both are mended, with cases in `corners.sql`.

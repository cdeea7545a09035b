# W25: 35 statements got another answer

**How it showed.** `ROW(a.*) = ROW(b.*)` took nulls for equal, a UUID beside `unnest` was doubled, `03:00 PM+02` was eight hours off, and so on: tests/bugs/sql/wrong_answers.sql.

**Cause.** Many small ones in the binder and in the reading of literals, which tests/bugs/sql/REPORT.md lists.

**Fix.** These now get PostgreSQL's answer: comparisons of written rows, volatile calls beside sets, a prepared statement's literals, the arguments of `EXECUTE`,
and ranges in JSON. The rare ones are refused with 0A000, such as a user's type that is hidden by one of PostgreSQL's, keys of grouping sets that contain each
other, and `E'\v'`.

**Test.** `analytic/statements`: `corners_of_sql_get_postgresqls_answer_or_are_refused`, which fails on a6a0212.

**Cost.** Those refusals. None was measured in speed.

**Checked independently.** The first fix made `03:00 PM-02` wrong, which had been right: after a minus, PostgreSQL takes `PM` for a zone's name. `Mon+02`,
`jan+02` and `pm3` were still read as zones. The first is mended, the others are refused, and all are in the test. `ROW(a.*) = b`, a written row against
a whole one, is refused as it was.

**Checked independently, again.** 26 words in a zone's place, such as `EST5EDT`, `Sat+1`, `MAY3` and `dst+1`, got PostgreSQL's answer or 0A000, and everyday names were not refused. a6a0212 does refuse `ROW(a.*) = b`, so the test may allow that.

# Answers that changed in 18

The analytic endpoint promises the cluster's PostgreSQL's answer or an error. What is new in 16 to 18 mostly still decodes, and would have been answered wrongly.

| What | Would have been | Is |
|---|---|---|
| A virtual generated column | NULL, which is what is stored | The table is refused, and left out of Iceberg |
| An infinite interval | 178 million years | Refused where one is read, given as a parameter or found in a view |
| `GRANT … WITH INHERIT FALSE` | A right that the primary denies | Honoured, and it waits as a `REVOKE` does |
| `NOT NULL … NOT VALID` | `IS NULL` folded to false | The column counts as nullable |
| The built-in provider, ICU rules | Another order | Refused |
| `MAINTAIN`, in a wider `aclitem` | Every later grant misread | Read at its width |
| A view with `GROUP BY` | Its new range table entry was unknown | Read |

A whole table is refused for one virtual column, because `*`, whole rows, `verify` and Iceberg would each need their own refusal. Evaluating the stored expression as a view's is the proper cure.

**Functions.** The differential tests' edge values, run against 18, found these changes: the scale of a numeric power, `width_bucket` of floats, the keywords of `quote_ident`,
`date_trunc`'s check of its unit, overflow in differences of timestamps and in negating an interval, an interval times infinity, and the code for a null JSON key. Each now asks `is_18()`.
One more, the quarter of a negative interval, was found only by reading PostgreSQL's changes. So the tests do not see everything, and there may be others.

18 looks a zone's abbreviation up in the session's zone first. Where that could change its meaning, the query is refused.

`right(x, -2147483648)` differs in 18.6 from both 15.20 and 18.7. We give the answer of those two.

**Since then** most of these refusals have become answers: [virtual columns](150-virtual-columns-are-computed-above-the-scan.md), [infinite intervals](151-infinite-intervals.md)
and [collations](152-collations-from-postgresqls-own-installation.md). There were indeed [others](bugs/W77-inputs-read-as-15-reads-them.md), and `right` now follows the minor release.

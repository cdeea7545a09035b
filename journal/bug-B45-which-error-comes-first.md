# B45: of several bad values, each endpoint reports another

**How it showed.** The generated comparison fails on the seeds 7322000..7370000 ([U11](bug-U11-lenient-checks.md)). No rows differed. In four queries PostgreSQL gave 0A000 for a bad value and we did not,
and in 65 (72 on a cluster) each gave another error of class 22, where the test allows 51.

**Tried and undone.** In one of the four (7367953) we gave rows. PostgreSQL computes the constants in an aggregate's arguments whatever its `FILTER`, and we dropped them if that was always false or null.
Computing them too made queries fail that PostgreSQL answers ([B52](bug-B52-filter-no-longer-guards-a-constant.md)), so we give rows there again. The script has two such cases.

**Open.** In the other three both fail. PostgreSQL goes row by row in the order of its pages, and we go column by column over the lake and the tail.
`sql/another_bad_value_is_met_first` shows it with two rows, and that PostgreSQL's own error changes when an update that changes no value moves one of them.
So no fix can always agree without the rows' order on the pages. Computing a batch again row by row after an error might agree more often, and was not attempted.
docs/sql.md leaves open which error is reported, but the test allows it less often than it happens here. The test is unchanged, and still fails on those seeds.

# B45: of several bad values, each endpoint reports another

**How it showed.** The generated comparison fails on the seeds 7322000..7370000 ([U11](U11-lenient-checks.md)). No rows differed. In four queries PostgreSQL gave 0A000 for a bad value and we did not,
and in 65 (72 on a cluster) each gave another error of class 22, where the test allows 51.

**Tried and undone.** In one of the four (7367953) we gave rows. PostgreSQL computes the constants in an aggregate's arguments whatever its `FILTER`, and we dropped them if that was always false or null.
Computing them too made queries fail that PostgreSQL answers ([B52](B52-filter-no-longer-guards-a-constant.md)), so we give rows there again. The script has two such cases.

In the other three both fail. PostgreSQL goes row by row in the order of its pages, and we go column by column over the lake and the tail.
`sql/another_bad_value_is_met_first` shows it with two rows, and that PostgreSQL's own error changes when an update that changes no value moves one of them.
So no fix can always agree without the rows' order on the pages.
docs/sql.md leaves open which error is reported, but the test allows it less often than it happens here. The test is unchanged, and still fails on those seeds.

**Tried and not kept: the first row that fails.** After an error, each projection and filter computed its batch again in halves, and reported the first error of the first row that failed. It took a physical rule of 100 lines.
The script's first case then agreed. On the seeds 7322000..7370000, with tables in memory, the queries with another error of class 22 fell from 65 to 33.
But the test still failed, for five queries where there had been four: 7327377, 7338394, 7355929, 7367953 and 7368708. One is the `FILTER` above. In the others PostgreSQL meets a 0A000 and we an error of class 22.
By reading, their bad values are in aggregates, windows or joins. Which of those PostgreSQL reaches first depends on its plan, so on its statistics, and on the rows' order on its pages. A query node has neither.
So the rule only moved which queries disagree, and would have changed every plan for that.

**New seeds.** Without that rule, 9200000..9224000 in memory fails in the same way, for two queries in which PostgreSQL meets a NaN: we give another error in one, and rows in the other. No rows differed.

**Mended by asking.** The row store has the pages and the statistics. After a bad value that comes before the first row, it gets 5 s to meet one too, and its error is sent. An aggregate with a failing constant under a constant `FILTER` is left to it.
Such an error then comes a few tenths of a second later. The script passes, and fails at d792f16.

**What is left.** With the fallback off, as in the generated comparison, after a first row, or beyond those 5 s, the engine's own error is sent. docs/sql.md leaves that open.

**PostgreSQL's own choice varies.** `tests/bugs/analysts/another_plan_gives_the_engines_answer.sh` has the first case with the fallback off. PostgreSQL gives 0A000 by its pages and 22003 by an index, and the engine 22003.
That shows it for this case. The generated ones were not run again.

**The expected failure** is `tests/bugs/sql/engine_alone_meets_another_bad_value.sh`, with the fallback off. The other two ways depend on timing, and have no script.

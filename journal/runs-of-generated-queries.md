# Generated queries and the regression suite

The long runs that compared the analytic endpoint with PostgreSQL.

## On PostgreSQL 15

Both endpoints get the same statements, and must agree on names, types, text and error codes:
[hand-written scripts](../crates/olap/sql/tests/sql), TPC-H after updates and deletes, and queries drawn from
[a grammar](../crates/test/testkit/src/differential/grammar.txt). Every 250 queries get new
[random rows](../crates/test/testkit/src/differential/data.txt) that favour extreme values, partly in the lake and partly in the
tail. A third run in a database whose collation is ICU's. `make test` draws 4,500, and `make test-sql` 100,000.
Another 2,000 are [short pipelines](../crates/olap/sql/tests/differential/pipelines.rs) of sorts, limits, windows, groupings and joins,
whose order is compared too, in plans that are forced to be parallel and to spill.

The last run, on seeds that had not been used (`make test-sql QUERIES=5000000..5100000`):

| Of 100,000 queries | |
|---|---|
| The same rows | 92,164 |
| **A different answer** | **0** |
| An error on both | 7,117 |
| An error only on PostgreSQL, in a value that our plan did not need | 64 |
| An error only here: in a value that PostgreSQL's plan did not need, or a refusal | 655 |

The test fails if any kind of error becomes much commoner than [it is](../crates/test/testkit/src/differential/tally.rs).
Some ranges of seeds, such as 7322000..7370000, exceed that only by [which bad value is met first](bugs/B45-which-error-comes-first.md).
The grammar mostly says what is implemented, so this is not the share of all SQL that is refused.

`make test-regress SOURCE=…` asks the queries of PostgreSQL's own regression suite, from a source tree of PostgreSQL 15.
[Journal 62](62-postgresqls-own-queries.md) has the rules by which an answer is excused.

| Of 14,885 queries | |
|---|---|
| The same rows | 7,126 |
| The same error | 1,050 |
| **A different answer or error** | **0** |
| Refused with `0A000` | 6,447 |
| Refused with `25006`, as a write | 222 |
| Excused: left open by the query, locked by the script, or about the server itself | 22, 17 and 1 |

# PostgreSQL's own queries, and its last word on errors

## The problem

A reader from outside found a dozen wrong answers on the analytic endpoint, after 100,000 generated queries had found none.
Our grammar and scripts said what we had implemented. They never asked what we had not thought of, and hardly ever asked SQL that
is invalid.

## A test that we did not write

`make test-regress SOURCE=…` asks both endpoints the queries of PostgreSQL's regression suite.

| How to run its scripts | |
|---|---|
| Compare with its expected files | They show plans, notices and errors of a fresh server, and one refusal spoils a file |
| Split the scripts ourselves | We would have to write psql's variables, `\gset` and `COPY FROM stdin` |
| **Let psql run them, through a relay** | Chosen. At each query, two read-only sessions ask it too, one on each endpoint |

Temporary tables are made permanent until their script ends, or they would not be seen. What a script has not committed is seen
by neither session, so such a query is compared on the older data, or as the same error.

No query is excused by name. Rows must come in PostgreSQL's order wherever breaking the ties of `ORDER BY` both ways leaves that
order alone. A different answer is excused only if PostgreSQL's own answer changes when it is asked again, when those ties are broken,
or when the tables' rows are shuffled. That is generous: a query that leaves one value open is excused whole.

| Of 14,885 queries | Before | After |
|---|---|---|
| The same rows | 7,117 | 7,126 |
| The same error | 1,116 | 1,050 |
| Refused with 0A000 | 6,394 | 6,447 |
| Refused with 25006, as by a standby | not told apart; 113 differed | 222 |
| Excused: the script held a lock | 17 | 17 |
| Excused: about the server itself | 12 | 1 |
| Excused: left open by the query | 22 | 22 |
| **Different otherwise** | **94** | **0** |

Between the two runs the rule for 25006 was added, the rule about the server was narrowed (and `pg_temp` added to it), and the
shuffle was extended to subqueries. Those last two account for two of the 94. So 43% of the suite is refused: it is mostly about
geometry, text search, users' functions and the like. A run takes 7 to 10 minutes on a shared machine with a load of 30 to 80.

## Valid SQL that was called wrong

A binder that knows part of SQL cannot tell "wrong" from "not known to me". It said that `t.f` names no column where PostgreSQL
calls `f(t)`, and that an outer query's aggregate is not allowed in `WHERE`.

| | |
|---|---|
| Mend each case | Done for the common ones, but it holds only for those that we have seen |
| Send every error as 0A000 | A typing mistake would be "not supported" |
| Have PostgreSQL prepare every query first | It would also stop invalid SQL from being answered. But it takes tenths of a second whenever a catalog has changed, and every query would need the pageservers |
| **Have it prepare those that we call wrong** | Chosen |

The node already starts a read-only PostgreSQL for queries on the catalogs. An error of class 42 now goes there first. If PostgreSQL
accepts the query, the client gets 0A000, and if it has another error, that one. A server with the same catalog is used again,
whatever its position.

Invalid SQL that we answer has no such net. The suite found about ten kinds of it, and each was mended. It then caught two more that
the new support for outer aggregates had let in. Syntax errors and errors in values are not put to PostgreSQL either.

# Analysts' statements leave a trace

## The problem

In a trial as a new user would make it, `ALTER SYSTEM SET log_statement = 'all'` was accepted and the query node logged nothing. `pg_stat_statements` was refused, and `pg_stat_activity` showed two of four running queries, those of one node.
Nobody could learn what had been slow, or who had read a table. Any role could lift its own `statement_timeout`.

## Decisions

| Question | Taken | Not taken, and why |
|---|---|---|
| Where the settings for logging live | Apart from the session's settings, read only from what is stored | Among them, with a check at `SET`: the login's options, `set_config`, `RESET ALL` and a function's own `SET` would each need that check |
| A limit that cannot be lifted | `tidemark.time_limit`, stored. PostgreSQL lets only a superuser store or reset a setting that it does not know, so the primary needs no code | A stored `statement_timeout` as a ceiling would break sessions that raise it today |
| How nodes ask each other | A protocol on the analytic port, with the cluster's secret | The port for status: its token is Prometheus's too, which would then read queries and end sessions |
| A node that does not answer | It is left out if it refuses the connection, and fails the query if it is silent | Leaving it out always would hide the very node that is overloaded |
| A statement's identity | A hash of its tokens without constants | `pg_query`'s fingerprint parses each statement a second time, on the session's thread |
| Failed runs | Counted, with a column of their own | PostgreSQL leaves them out, and so hides the query that always times out |
| A failed statement's text in the log | Without its constants | PostgreSQL logs it whole, with the password of an `ALTER ROLE` that was sent to the wrong endpoint |
| CPU time | The thread's clock, around each stretch that already switches the account for memory | Wall time of each poll counts a starved machine's waits |

Process ids were drawn from four million. With a thousand sessions on each of two nodes, two would share one a quarter of the time. They now take 31 bits.

The clock costs two system calls for each poll of a task. That was not measured.

**Not built:** names of tables and times of scans in `EXPLAIN`, its `FORMAT JSON`, a panel on the dashboard, bytes read, and the CPU time of shares on other nodes.

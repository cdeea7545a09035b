# A prepared statement's clock stands while the catalogs do

[Journal 265](265-a-kept-literal-is-proven-or-refused.md) left one guess and one gap, and both gave wrong answers with no error.

| | PostgreSQL | Analysts got |
|---|---|---|
| W395 | Reads `'now'` anew if an `ANALYZE` comes between `PREPARE` and the first run | The time of `PREPARE` |
| W396 | Keeps a function's literal of an extension's type, which may hold a date | One read in the later time zone |

## The clock

The guess was that nothing happens before the first run. Every later run was refused, though mostly nothing had happened (B293).
Now the node knows. Each opening of a difference carries the count of the catalogs' changes, which the pageservers kept already. A run keeps the clock of the last while that count, the role, `row_security`
and the session's temporary tables stand still. Otherwise it is held against both clocks, and refused if they differ.

That count moved only with commits. A vacuum changes `pg_class` in place and has no commit record, and so does an `ANALYZE` or an index that is rolled back.

| Option for those | Verdict |
|---|---|
| Count the log's records of invalidations and of updates in place | No. A database's identity is drawn from the same count, so during an upgrade two replicas would name one database differently |
| Ask the pageserver whether a page of `pg_class` has changed between two positions | A search of layers in every step, for a rare literal |
| **The shim logs the mark that `DROP DATABASE` already uses** (`c/overwrites.c`) | Chosen. No stored format changes, and every release reads it |
| A count for each relation, from the messages in commit records | It would mend B293 whole. Not built: it needs a new format of the ledger, and a parser of those messages for each version |

In a `REPEATABLE READ` block the position stands, but PostgreSQL still hears of an `ANALYZE`. So the count is that of the node's newest position.

**Cost.** On quiet catalogs, asyncpg and psycopg now get every answer, where they failed at the second and the seventh run. But a first run can now be refused too, if any table was vacuumed since its `Parse`.
So `kept_literal_is_read_anew` turns autovacuum off before the part in which drivers must be answered, and B293 stays open for that case.

## Extensions' types

The row store tells the node a hash of each such literal that it reads in a function, by wrapping the type's input function for that one call.
Trusting `IMMUTABLE` would have been simpler, and wrong: nothing checks it, and an input function that calls `timestamptz_in` is easily declared so.

**Test.** `query/prepared_now_outlasts_an_invalidation`, on 15 and 18. On 15, 20 of its sessions failed before.

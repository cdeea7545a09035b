# W708: the transaction endpoint took `SET tidemark.read_at`, and read the present (mended)

**Who found it.** Independent testing as a platform team in its first week.

**How it showed.** `SET tidemark.read_at`, then `CREATE TABLE rescued AS SELECT …`, gave 5 rows of 10, with no message. `ALTER ROLE … SET tidemark.timelimit` left an analyst with no limit.

**Cause.** PostgreSQL takes any name with a dot. The primary defined only the settings that it heeds, and never reserved the prefix.

**Fix.** `prefix.c` defines the others, and reserves it. `read_at` takes only `latest` and `available`, which the present satisfies. `ALTER ROLE` and `ALTER DATABASE` may still store a position for analysts, and a login at the primary is then warned, and shows `latest`.
`time_limit` can only be stored. `--set` refuses a `tidemark.` name that does not exist, and a test holds that list to `pg_settings`.

The row store of a query node defines only `read_at`, and reserves nothing. It applies what was stored at its position, and the node has judged those settings itself.

**A consequence that was nearly missed.** `tidemark bench` told the analytic endpoint by `SHOW tidemark.read_at`, which a primary now answers. It asks for `tidemark.last_wait`.

**What independent testing of the fix found.** Two were made by it, and two were missed.

| | Now |
|---|---|
| A cluster that had a misspelt name from `--set` no longer booted, since the primary runs the same check | Only a name that is newly given is refused |
| A placeholder takes a superuser to store, and a defined setting does not. So a database's owner could send all analysts to the past | Only a superuser may store another `read_at` than `latest` |
| A function's own `SET tidemark.read_at` was ignored by the row store | It is refused there |
| A stored position with a slip was ignored by query nodes | Queries are refused, as under any stored setting that bears on answers and cannot be taken |

**Cost.** None in speed. A role may now store the analysts' other settings for itself, but for `time_limit`.

**Tests.** `primary/past_is_ignored_on_the_transaction_endpoint.sh`, and `analytic/own_settings.rs`.

# W708: the transaction endpoint took `SET tidemark.read_at`, and read the present (mended)

**Who found it.** Independent testing as a platform team in its first week.

**How it showed.** `SET tidemark.read_at`, then `CREATE TABLE rescued AS SELECT …`, gave 5 rows of 10, with no message. `ALTER ROLE … SET tidemark.timelimit` left an analyst with no limit.

**Cause.** PostgreSQL takes any name with a dot. The primary defined only the settings that it heeds, and never reserved the prefix.

**Fix.** `prefix.c` defines the others, and reserves it. `read_at` takes only `latest` and `available`, which the present satisfies. `ALTER ROLE` and `ALTER DATABASE` may still store a position for analysts, and a login at the primary is then warned, and shows `latest`.
`time_limit` can only be stored. `--set` refuses a `tidemark.` name that does not exist, and a test holds that list to `pg_settings`.

The row store of a query node reserves nothing. It applies what was stored at its position, and the node has judged those settings itself.

**A consequence that was nearly missed.** `tidemark bench` told the analytic endpoint by `SHOW tidemark.read_at`, which a primary now answers. It asks for `tidemark.last_wait`.

**Cost.** None in speed. A role may now store the analysts' settings for itself, but for `time_limit`. As placeholders they took a superuser.

**Tests.** `primary/past_is_ignored_on_the_transaction_endpoint.sh`, and `analytic/own_settings.rs`.

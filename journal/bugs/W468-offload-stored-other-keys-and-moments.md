# W468, W469, W470: offload stored other rows

| Id | How it showed | Cause | The primary now runs the query if |
|---|---|---|---|
| W468 | `json_agg(q) FROM (SELECT * FROM a JOIN b …) q` had the key `id_1` for a second `id` | PostgreSQL makes columns' names unique as it prints a query | It uses the whole row of a subquery or a join, and has a `USING` or a source with two columns of one name |
| W469 | `NULLIF`, `CASE`, `IS DISTINCT FROM` and `USING` took PostgreSQL's `=` for a user's, whose function was built in | They are printed without their operator | It has a user's operator |
| W470 | Beside a writer, 50 of 50 inserted rows disagreed with their own default, a stable function that read the same table | The rows are of a later moment than the statement's snapshot | The `INSERT` calls a user's stable function, as in a default, a policy, `RETURNING` or `ON CONFLICT` |

Refusing every whole row would have been simpler, but `to_jsonb(q)` is common in stored queries.

That left triggers, checks, domains and other readers of the earlier moment. [497](../497-one-reader-of-a-snapshot.md) mends them by one rule.

**Tests.** `primary/offload_means_another_query` and `primary/offload_mixes_two_moments`, which fail at cc54789b.

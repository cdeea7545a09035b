# W265: On 18, analysts behind a pooler read another tenant's schema

**Found by** reading PostgreSQL 18's release notes against the analytic endpoint. With PgBouncer 1.26.2 in transaction mode, one client set `search_path` to `north` and another to `south`, and the first then read south's rows.

**Cause.** 18 reports `search_path` and `scram_iterations` to its clients, and PgBouncer gives each client the values that were reported for it. The endpoint said that it was 18, and had 15's list.

**Fix.** The list goes by the version (`crates/olap/query/src/session/settings/known.rs`). A setting that the version lacks gets 42704.

A list can go stale again, so the test has none: it compares the greeting, and the reports after each of 370 messages, with the primary's.
That found one more difference, on 15 too. PostgreSQL undoes a block's settings at its error, and reports them then. The endpoint waited for the `ROLLBACK`.

**Tests.** `query/analysts_search_path_is_not_reported` and `query/reported_settings_differ_from_the_primarys`, which fail at e56d42f9.

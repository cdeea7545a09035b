# W712: DuckDB 2.0.0 and 1.4.4 found no null in a renamed column

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** `WHERE status IS NULL` counted 0 rows for 2, where reading that [stand-in](W120-names-that-columns-give-up.md) should fail.

**Cause.** A stand-in has the address's id, and fails when a value is cast. These releases push a test for null below the cast, where it meets the address, which is never null.

**Failed attempts.** A proxy gave the stand-in 13 other forms: `uuid`, `date`, `variant`, `unknown`, `geometry`, a list, a map, an empty and a nested struct, and required or absent fields. With each, 2.0.0 answered `IS NULL`.
Bounds for the address, which cannot be decoded as a struct's, stopped 1.4.4. But 2.0.0 passes over bounds that it cannot decode.
The report's fix, to refuse such tables to these releases, would have kept the newest DuckDB from every table with an enum `status` beside a text `status`.

**Fix.** Each tested release gets the stand-in that it is seen to fail on, and any other is refused the table.

- For 1.4.4, manifests give the address true bounds. While the bucket has an earlier release's manifests, which the publisher writes anew with its first cut, the table is refused.
- For 2.0.0, no file has the field, and its struct has the same member twice. DuckDB binds the type of a missing field's null only for a query that uses the field, and fails with the member's name.
  That came out of 24 more forms, among which only invalid decimals also failed every query, and those say nothing to the user.

**Cost.** 20 bytes for each file in a manifest, before compression. Every table gets one new snapshot after the upgrade, with no new rows.

**Tests.** `lake/duckdb_finds_no_null_in_a_renamed_column.sh`, and twelve queries for each release in `lake/each_duckdb_reads_the_last_commit_or_is_refused.sh`.
`lib/engines.py` took any exception for a right answer. It now wants the refusal's text.

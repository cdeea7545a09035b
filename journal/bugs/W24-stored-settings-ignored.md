# W24: stored settings that change answers were ignored

**How it showed.** With a database's `timezone_abbreviations = 'India'`, `AT TIME ZONE 'IST'` was 3.5 hours off. `RESET` lifted the refusal for a stored `array_nulls`.

**Cause.** The analytic endpoint skipped stored names that it did not know, and a reset cleared the mark of a setting that cannot be honoured.

**Fix.** `timezone_abbreviations`, `quote_all_identifiers`, `backslash_quote` and `restrict_nonsystem_relation_kind` are known, and queries are refused under
any value but the usual one. `RESET`, `RESET ALL` and `DISCARD ALL` bring back the marks of the login.

**Test.** `analytic/statements`: `a_stored_setting_that_cannot_be_honoured_holds_again_after_a_reset`, which fails on a6a0212.

**Cost.** Under such a stored value a session must set its own before it can query.

**Checked independently.** Thirteen settings were stored for the database and for all roles, and asked about plainly, after `SET LOCAL ... TO DEFAULT`, after `set_config` with NULL, and in a query on the catalogs.
Each answer was PostgreSQL's or 0A000. The refusal also came back after `ROLLBACK`, `ROLLBACK TO`, the end of a `SET LOCAL`, and for a statement prepared before `RESET ALL`. `SHOW` gives the usual value, not the stored one, while queries are refused.

# W24: stored settings that change answers were ignored

**How it showed.** With a database's `timezone_abbreviations = 'India'`, `AT TIME ZONE 'IST'` was 3.5 hours off. `RESET` lifted the refusal for a stored `array_nulls`.

**Cause.** The analytic endpoint skipped stored names that it did not know, and a reset cleared the mark of a setting that cannot be honoured.

**Fix.** `timezone_abbreviations`, `quote_all_identifiers`, `backslash_quote` and `restrict_nonsystem_relation_kind` are known, and queries are refused under
any value but the usual one. `RESET`, `RESET ALL` and `DISCARD ALL` bring back the marks of the login.

**Test.** `analytic/statements`: `a_stored_setting_that_cannot_be_honoured_holds_again_after_a_reset`, which fails on a6a0212.

**Cost.** Under such a stored value a session must set its own before it can query.

**Checked independently.** The change was read, and its test and script were run. No new cases were tried.

#!/bin/bash
# Bug: W24
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: a setting "that would change an answer is either honoured or refused" (session/settings.rs, and docs/limits.md on stored settings).
# A database's timezone_abbreviations and quote_all_identifiers are silently ignored, so that 'EST' or 'IST' is another moment.
# And after RESET or DISCARD ALL, a session is no longer refused for a stored setting that cannot be honoured.
. "$(dirname "$0")/../lib/compare.sh"; up
stored() { q "$OLTP" -c "ALTER DATABASE postgres RESET ALL" -c "ALTER DATABASE postgres SET $1" || exit 2; echo "-- with $1"; }
stored "timezone = 'Asia/Tokyo'"; control "SELECT '2020-01-01 00:00 EST'::timestamptz, quote_ident('a');"
stored "timezone_abbreviations = 'Australia'"; same "SELECT '2020-01-01 00:00 EST'::timestamptz;"
stored "timezone_abbreviations = 'India'"; same "SELECT timestamp '2020-01-01' AT TIME ZONE 'IST';"
stored "quote_all_identifiers = on"; same "SELECT quote_ident('a'), format('%I', 'a');"
stored "array_nulls = off"; same "RESET array_nulls; SELECT ('{NULL}'::text[])[1] IS NULL;"
stored "transform_null_equals = on"; same "SET transform_null_equals = off; DISCARD ALL; SELECT 1 = NULL;"
exit $FAILED

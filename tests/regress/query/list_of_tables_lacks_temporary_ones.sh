#!/bin/bash
# Bug: W128
# State: mended
# W128. A list of all tables lacks the session's temporary ones (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
control "SELECT count(*) FROM pg_tables;"
same "CREATE TEMP TABLE t (n int); SELECT count(*) FROM pg_tables;"
exit $FAILED

#!/bin/bash
# Bug: B174
# State: mended
# CI: no
# K36, on PostgreSQL 18. Promised: PostgreSQL's behaviour or a clear error; a setting that cannot be honoured is refused (P34, P181, P210).
# The analytic endpoint takes transaction_timeout, and a transaction outlives it. The primary is the control.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --postgres 18
late() { ask "$1" "SET transaction_timeout = '1s'" BEGIN "SELECT 1" '\! sleep 4' "SELECT 'alive'"; }
[[ $(late "$OLTP") = *alive ]] && exit 2
[[ $(late "$OLAP") != *alive ]] || bad "a transaction goes on 4 s after it began, with transaction_timeout = 1s; expected 25P04, or SET refused"
exit $FAILED

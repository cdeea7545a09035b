#!/bin/bash
# Bug: W130
# State: mended
# W24 rest. Promised: PostgreSQL's answer or a clear error (P34, P181).
# While queries are refused for a stored setting, SHOW gives the value that the setting does not have. The control stores one that is honoured.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "ALTER DATABASE postgres SET array_nulls = off; ALTER DATABASE postgres SET bytea_output = escape" || exit 2
control escape "SHOW bytea_output"
check off "SHOW array_nulls"
exit $FAILED

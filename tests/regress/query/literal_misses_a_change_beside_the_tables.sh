#!/bin/bash
# Bug: W201
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). PostgreSQL reads a prepared statement's literals anew after any schema is made or granted, and after
# a function that it calls is replaced. Analysts keep the first zone, for good if the statement has no table. Control: the change, in one zone.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE FUNCTION one() RETURNS int STABLE LANGUAGE sql RETURN 1" || exit 2
after() { echo "SET TIME ZONE 'UTC'; PREPARE p AS SELECT one(), '2024-01-01'::timestamptz; EXECUTE p; SET TIME ZONE '${2:-Asia/Tokyo}';
\\! psql -Xq '$OLTP' -c '$1'
EXECUTE p"; }
same control "$(after "CREATE SCHEMA other; DROP SCHEMA other" UTC)"
same "no change" "$(after "RESET ALL")"
same "a new schema" "$(after "CREATE SCHEMA other; DROP SCHEMA other")"
same "a grant on a schema" "$(after "GRANT USAGE ON SCHEMA public TO PUBLIC")"
same "a replaced function" "$(after "CREATE OR REPLACE FUNCTION one() RETURNS int STABLE LANGUAGE sql RETURN 1")"
exit $FAILED

#!/bin/bash
# Bug: W136
# State: mended
# The engine takes citext's LIKE, ILIKE and regular expressions for a user's operators, though nobody has touched the extension.
# They go to the row store, and fail where that cannot answer. The control compares for equality.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE EXTENSION citext; CREATE TABLE person AS SELECT 'Ann@example.org'::citext AS email" || exit 2
ask() { q "$OLAP" -c "SET tidemark.fallback = off" -c "SELECT count(*) FROM person WHERE email $1" 2>&1; }
[ "$(ask "= 'ann@example.org'")" = 1 ] || exit 2
for test in "LIKE 'ann%'" "ILIKE 'ann%'" "NOT LIKE 'bob%'" "~ '^ann'" "!~ '^bob'"; do
    got=$(ask "$test"); [ "$got" = 1 ] || bad "$test: $got"
done
exit $FAILED

#!/bin/bash
# Bug: B266
# State: open
# Analysts get PostgreSQL's answer, or 0A000 (P34). COPY takes lines that end in a carriage return alone, as a spreadsheet's "CSV (Macintosh)" has them.
# Into an analyst's temporary table it calls such a file malformed. Control: the same lines with newlines.
. "$(dirname "$0")/../lib.sh"
up
load() { printf '1,a%b2,b%b' "$2" "$2" >"$DIR/rows.csv"
    q "$1" -v VERBOSITY=sqlstate -c "CREATE TEMP TABLE t (n int, word text)" -c "\\copy t FROM '$DIR/rows.csv' CSV" -c "SELECT sum(n) FROM t" 2>&1; }
[ "$(load "$OLAP" '\n')" = 3 ] && [ "$(load "$OLTP" '\r')" = 3 ] || exit 2
got=$(load "$OLAP" '\r')
[[ $got == 3 || $got == *0A000* ]] || bad "PostgreSQL loads both rows, and analysts get [$got]"
exit $FAILED

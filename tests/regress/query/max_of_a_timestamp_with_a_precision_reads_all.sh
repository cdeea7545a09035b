#!/bin/bash
# Bug: B778
# State: open
# Promised: "min or max of a time or an integer" skips files, and so does a filter by time that compares a cast.
# What happens: of a column that is declared with a precision, such as timestamp(6) or timestamptz(3), max reads every row group. So does a filter on a cast to such a type.
# The control: the same values in a column without a precision.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT m plain, m::timestamp(6) six, m::timestamptz(3) three
    FROM (SELECT timestamp '2024-01-01' + n * interval '1 min' m FROM generate_series(1, 1200000) n) s" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
groups() { q "$OLAP" -c 'SET tidemark.keep_totals = off' -c "EXPLAIN ANALYZE $1" | sed -n 's/.*row_groups_read=\([0-9]*\).*/\1/p' | sort -n | tail -n 1; }
for _ in {1..40}; do all=$(groups 'SELECT count(plain) FROM t'); [ "${all:-0}" -ge 6 ] && break; sleep 0.5; done
reads_few() { READ=$(groups "$1"); [ "$READ" -le $((all / 2)) ]; }
echo "the table has ${all:-no} row groups"
[ "${all:-0}" -ge 6 ] && reads_few 'SELECT max(plain) FROM t' && reads_few "SELECT count(*) FROM t WHERE plain::date = '2024-06-01'" || exit 2
while read -r query; do reads_few "$query" || bad "$READ row groups of $all: $query"; done <<'SQL'
SELECT max(six) FROM t
SELECT min(three) FROM t
SELECT count(*) FROM t WHERE plain::timestamp(0) = '2024-06-01 12:00'
SQL
exit $FAILED

#!/bin/bash
# Bug: B778
# State: open
# Promised: a repeated aggregate costs what has changed, if it has "the same conditions in each run, but for comparisons of a date or timestamp with a constant or now()".
# What happens: a `timestamp` or a `date` column is converted before it is compared with now(), so that condition is part of the signature, which differs in each run.
# The table is scanned every time. So it is for some plain keys and sums that the manual does not rule out.
# The control: the same query on a `timestamptz` column.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n % 7 k, (n % 100)::numeric(10,2) amount, m zoned, m::timestamp plain, m::date AS day
    FROM (SELECT n, now() - (300000 - n) * interval '1 min' m FROM generate_series(1, 300000) n) s" && tm checkpoint >/dev/null 2>&1 || exit 2
# Whether one of several runs has been served by a total.
is_kept() { for _ in {1..8}; do q "$OLAP" -c "EXPLAIN ANALYZE $1" | grep -q totals_moved=1 && return; sleep 0.3; done; false; }
since() { echo "SELECT k, count(*), sum(amount) FROM t WHERE $1 >= now() - interval '200 days' GROUP BY k"; }
is_kept "$(since zoned)" || is_kept "$(since zoned)" || exit 2
while read -r query; do is_kept "$query" || bad "scanned in each of eight runs: $query"; done <<SQL
$(since plain)
$(since day)
SELECT extract(year FROM zoned), count(*) FROM t GROUP BY 1
SELECT date_part('hour', zoned), count(*) FROM t GROUP BY 1
SELECT k, sum(coalesce(amount, 0)) FROM t GROUP BY k
SQL
exit $FAILED

#!/bin/bash
# State: mended
# Speed, not answers. The usual ways to write "the last days" must skip row groups: a cast to date, date_trunc, extract,
# a time zone, and a scalar subquery with its max(). The control is a bare column beside a constant.
. "$(dirname "$0")/../lib.sh"
up --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB
groups() { q "$OLAP" -c "SET tidemark.keep_totals = off" -c "EXPLAIN ANALYZE $1" | grep -o 'row_groups_read=[0-9]*' | awk -F= '{n += $2} END {print n + 0}'; }
q "$OLTP" -c "CREATE TABLE parcel AS SELECT n AS id, timestamptz '2025-01-01' + n * interval '16 s' AS sent_at FROM generate_series(1, 2000000) n" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2; sleep 2
all=$(groups "SELECT sum(id) FROM parcel"); [ "$(groups "SELECT sum(id) FROM parcel WHERE sent_at >= '2026-01-01'")" -lt $((all / 2)) ] || exit 2
for filter in "sent_at::date >= '2026-01-01'" "date_trunc('month', sent_at) = '2026-01-01'" "extract(year FROM sent_at) = 2026" \
              "sent_at AT TIME ZONE 'Asia/Singapore' >= '2026-01-01'" "sent_at >= (SELECT max(sent_at) - interval '1 day' FROM parcel)"; do
  read=$(groups "SELECT sum(id) FROM parcel WHERE $filter")
  [ "$read" -lt $((all / 2)) ] || bad "$filter reads $read row groups, and the table has $all"
done
exit $FAILED

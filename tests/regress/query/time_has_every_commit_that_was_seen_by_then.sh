#!/bin/bash
# Bug: K11
# State: mended
# CI: no
# Promised: a time reads the commits up to it. Commits overtake each other between their stamps and their records, so a position may lack one
# that is stamped earlier. But no client can have seen such a commit by that time. Under load, each count that was read by a time must be in it.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t (at timestamptz DEFAULT clock_timestamp()); CREATE TABLE seen (rows bigint, by timestamptz)" || exit 2
echo "INSERT INTO t DEFAULT VALUES" >"$DIR/write"; echo "INSERT INTO seen SELECT count(*), clock_timestamp() FROM t" >"$DIR/look"
use_servers_programs; pgbench -n -c 24 -j 4 -t 300 -f "$DIR/write@60" -f "$DIR/look@1" "$OLTP" >/dev/null 2>&1 || exit 2
q "$OLTP" -c "SELECT format('SET tidemark.read_at = %L; SELECT count(*) >= %s AND coalesce(max(at) <= %1\$L, true) FROM t;', by, rows) FROM seen" >"$DIR/reads"
q "$OLAP" -f "$DIR/reads" >"$DIR/answers" && [ -s "$DIR/answers" ] || exit 2
echo "$(grep -c t "$DIR/answers") of $(wc -l <"$DIR/reads") times are right"
! grep -q f "$DIR/answers" || bad "a time lacks a commit that had been seen, or has a later one"
exit $FAILED

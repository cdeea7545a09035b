#!/bin/bash
# Bug: B162
# State: mended
# CI: no
# K32. lake/LIMITS.md: if "a deletion vector is lost, the whole table is written anew". The bucket loses a `.vectors` object, of which each
# vector has a whole copy in a Puffin file. A new query node's reads fail for it for as long as nothing is written, while `checkpoint` succeeds
# and the status is clean. Right: the table is read again. Control: nothing is lost.
# The testkit's sparse.c only gives a small table the 125 files of one of 8 GB. Needs cc.
. "$(dirname "$0")/../lib.sh"
cc -O1 -shared -fPIC -I"$(/usr/lib/postgresql/15/bin/pg_config --includedir-server)" "$(dirname "$0")/../lib/sparse.c" -o "$DIR/sparse.so" || exit 2
sum() { timeout 60 psql -XqAt "$OLAP" -c "SELECT sum(v) FROM t" 2>&1; }
trial() {
    up
    q "$OLTP" -c "CREATE FUNCTION skip_to(regclass, bigint) RETURNS int LANGUAGE c AS '$DIR/sparse.so'; ALTER DATABASE postgres SET enable_seqscan = off;
        CREATE TABLE t (id bigint PRIMARY KEY, v int) WITH (autovacuum_enabled = off)" && tm checkpoint >/dev/null 2>&1 && sum >/dev/null || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT n, CASE n % 40 WHEN 0 THEN skip_to('t', n / 40 * 8192 + 1) ELSE 0 END FROM generate_series(0::bigint, 4999) n" &&
        tm checkpoint --compact >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "UPDATE t SET v = 1 WHERE id = ANY (ARRAY(SELECT generate_series(0::bigint, 4999, 40)))" && tm checkpoint >/dev/null 2>&1 || exit 2
    sleep 3; tm checkpoint >/dev/null 2>&1
    lost=$(find "$DIR/c/bucket/lake" -name '*.vectors'); [ -n "$lost" ] || exit 2
    tm node stop query-1 2>/dev/null; "$1" $lost; rm -r "$DIR"/c/nodes/query-1; tm node start query-1 2>/dev/null
    echo "at first: $(sum)"; end=$((SECONDS + 75))
    until got=$(sum); [ "$got" = 125 ] || [ $SECONDS -gt $end ]; do
        timeout 60 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; status=$?; sleep 2
    done
    said=$(problems); tm down --now 2>/dev/null; rm -r "$DIR/c"; [ "$got" = 125 ]
}
trial rm || bad "after 75 s, checkpoint exits $status, the problems in the status are [$said], and a read gives: $got"
trial true || exit 2
exit $FAILED

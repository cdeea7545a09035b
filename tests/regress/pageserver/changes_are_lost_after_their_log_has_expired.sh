#!/bin/bash
# Bug: L66
# State: open
# "An acknowledged commit is never lost". A slight change to a large table stays a layer of changes after its log has expired. The store
# loses that layer, and the pageserver its disk. Right: the change is read. CONTROL=1 loses only the disk. Needs cc.
# Race: the log must expire before the pageserver images the changed part of the table, after which nothing needs that layer.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
BUCKET=$DIR/c/bucket
cc -O1 -shared -fPIC -I"$(/usr/lib/postgresql/15/bin/pg_config --includedir-server)" "$HERE/lib/sparse.c" -o "$DIR/sparse.so" || exit 2
up --replicas 1 --primaries 1 --query-nodes 0 --cut-interval 1s --retention 1s --set autovacuum=off --set enable_seqscan=off
q "$OLTP" -c "CREATE FUNCTION skip_to(regclass, bigint) RETURNS int LANGUAGE c AS '$DIR/sparse.so'; CREATE TABLE t (id bigint PRIMARY KEY, v int);
    INSERT INTO t SELECT n, skip_to('t', n * 8192 + 8191) FROM generate_series(0::bigint, 16) n" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
q "$OLTP" -c "UPDATE t SET v = 7 WHERE id = 3" && tm checkpoint >/dev/null 2>&1 || exit 2
RUN=$(find "$BUCKET/log" -type f | sort | tail -1); LAYERS=$(find "$BUCKET/pages" -name 'changes-*')
SECONDS=0; while [ -e "$RUN" ]; do [ $SECONDS -lt 80 ] && q "$OLTP" -c "SELECT pg_current_xact_id()" >/dev/null || exit 2; sleep 1; done
crash pageserver-1 primary-1; rm -r "$DIR"/c/nodes/{pageserver,primary}-1
[ -n "${CONTROL:-}" ] || { xargs rm -f <<<"$LAYERS"; rm -f "$BUCKET"/pages/0/*/merged-*; }
start pageserver-1 primary-1
[ "$(ask_within 15 "SELECT v FROM t WHERE id = 3")" = 7 ] || bad "the change is gone: $(problems)"
exit $FAILED

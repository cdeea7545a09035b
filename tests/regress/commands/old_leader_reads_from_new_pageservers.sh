#!/bin/bash
# Bug: L76
# State: mended
# Needs: release 2422e60
# L76. A leader of $OLD (2422e60) with a tiny cache has only new pageservers, of two shards. Right: it reads and writes as before.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; up --shards 2 --replicas 1 --primary-cache 1MB --set shared_buffers=1MB; BIN=$NEW
q "$OLTP" -c "CREATE TABLE t AS SELECT n, 0 AS v, md5(n::text) FROM generate_series(1, 100000) n" -c "CREATE INDEX ON t (n)" || exit 2
for it in safekeeper-{1,2,3} pageserver-{1,2}; do tm node stop $it && tm node start $it && ask_within 30 "CREATE TEMP TABLE x ()" || break; done 2>/dev/null
SUM="SELECT count(*), sum(v) FROM t WHERE md5 = md5(n::text)"
timeout 60 psql -Xq "$OLTP" -c "CREATE UNLOGGED TABLE u AS TABLE t" -c "UPDATE t SET v = 1 WHERE n % 10 = 0" -c "VACUUM t" -c "ALTER TABLE u SET LOGGED"
[ "$(ask "$SUM")" = "100000|10000" ] || { bad "the old leader does not read its pages"; exit 1; }
tm restart 2>"$DIR/err" || bad "$(cat "$DIR/err")"
[ "$(ask_within 30 "$SUM") $(ask "SELECT count(*) FROM u")" = "100000|10000 100000" ] && tm verify >/dev/null 2>&1 || bad "the upgraded cluster has other rows"
exit $FAILED

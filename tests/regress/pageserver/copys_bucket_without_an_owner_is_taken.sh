#!/bin/bash
# Bug: W9
# State: mended
# Needs: release a6a0212
# A cluster and its `restore --to` copy are in the same epoch, and the copy's bucket is mounted in the cluster's place. Neither has an
# `owner`, since OLD, a build of a6a0212, made them. The cluster must not serve the copy's rows, nor take its bucket.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; BIN=$(realpath "${OLD:?OLD must name the older tidemark}") || exit 2
k() { "$BIN" --dir "$DIR/k" "$@"; }
also_stop() { k down --now; }
up; q "$OLTP" -c "CREATE TABLE t (who text)" && AT=$(tm checkpoint 2>/dev/null) && tm down 2>/dev/null || exit 2
tm restore --to "$AT" --into "$DIR/k" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 || exit 2
q "$(k up --detach 2>/dev/null)" -c "INSERT INTO t VALUES ('copy')" && k checkpoint >/dev/null 2>&1 && k down 2>/dev/null || exit 2
rm -r "$DIR/c/nodes"; up; q "$OLTP" -c "INSERT INTO t VALUES ('mine')" -c "INSERT INTO t SELECT 'mine' FROM generate_series(1, 9999)" && tm down 2>/dev/null || exit 2
BIN=$NEW; mv "$DIR/c/bucket" "$DIR/own"; rm -r "$DIR"/c/nodes/pageserver-*; cp -a "$DIR/k/bucket" "$DIR/c"
"$BIN" --dir "$DIR/c" up --detach >/dev/null & UP=$!
while kill -0 $UP 2>/dev/null; do ! grep -qs "another history" "$DIR"/c/logs/pageserver-*.log || kill $UP; sleep 0.2; done
for url in "$OLTP" "$OLAP"; do ! timeout 10 psql -XAt "$url" -c "TABLE t" 2>/dev/null | grep -q copy || bad "the copy's row is served"; done
[ ! -e "$DIR/c/bucket/owner" ] || bad "the cluster has taken the copy's bucket"
tm down --now 2>/dev/null; rm -r "$DIR/c/bucket"; mv "$DIR/own" "$DIR/c/bucket"
[ $FAILED != 0 ] || { up; [ "$(q "$OLTP" -c "SELECT who, count(*) FROM t GROUP BY 1")" = "mine|10000" ] || bad "its own bucket does not give its rows"; }
exit $FAILED

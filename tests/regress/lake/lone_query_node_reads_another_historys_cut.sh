#!/bin/bash
# Bug: W132
# State: mended
# L2 rest. Promised: there is one history, and nodes do not read another cluster's bucket (P3, P147).
# With no pageserver or safekeeper up, a query node starts on an empty disk beside the bucket of a copy that went its own way, and gives that copy's row
# to the founding superuser. The control has its own bucket.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE t (history text)" && tm down >/dev/null 2>&1 && cp -a "$DIR/c" "$DIR/early" || exit 2
up; q "$OLTP" -c "INSERT INTO t VALUES ('other')" && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 && mv "$DIR/c" "$DIR/other" && mv "$DIR/early" "$DIR/c" || exit 2
up; q "$OLTP" -c "INSERT INTO t VALUES ('own')" && tm checkpoint >/dev/null 2>&1 || exit 2
SECRET=$(sed -n 's/^secret = "\(.*\)"/\1/p' "$DIR/c/cluster.toml" | head -1)
nodes() { for name in "${@:2}"; do timeout 30 "$BIN" node $1 $name --dir "$DIR/c" >/dev/null 2>&1; done; }
read_alone() { rm -rf "$DIR"/c/nodes/query-1/*; nodes start store-1 query-1; sleep 5; ask "postgresql://postgres:$SECRET@${OLAP#*@}" "SET tidemark.read_at = available" "TABLE t"; nodes stop query-1 store-1; }
nodes stop pageserver-{1,2} safekeeper-{1,2,3} query-1 store-1
got=$(read_alone); [[ $got = own || $got = *FATAL* || $got = *ERROR* ]] || exit 2
mv "$DIR/c/bucket" "$DIR/own" && mv "$DIR/other/bucket" "$DIR/c" || exit 2
got=$(read_alone); echo "$got"; [ "$got" != other ] || bad "it gives the row of another history; expected its own, or an error"
exit $FAILED

#!/usr/bin/env bash
# Bug: L8
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: an acknowledged commit is never lost; a bucket that holds a cluster is refused with "give --store another prefix".
# If that other prefix is the first cluster's plus /lake, it is accepted. The first cluster's sweep lists all below lake/, judges
# by the file's name alone, and deletes the second's Parquet, skeletons and cuts. PREFIX=other is the control.
up --retention 2s --cut-interval 1s --lake-grace 1s
export AWS_ALLOW_HTTP=true AWS_REGION=us-east-1 AWS_ENDPOINT=$(st "s['store']['endpoint']") \
    AWS_ACCESS_KEY_ID=$(st "s['store']['access_key']") AWS_SECRET_ACCESS_KEY=$(st "s['store']['secret_key']")
PREFIX=${PREFIX:-lake}; second() { "$BIN" "$@" --dir "$DIR/second"; }
trap '{ second down --now; tm down --now; } >/dev/null 2>&1; rm -rf "$DIR"' EXIT
SECOND=$(second up --detach --store s3://tidemark/$PREFIX --port $((${PORT:-7400} + 50)) 2>"$DIR/err") || { cat "$DIR/err"; grep -q "already holds a cluster" "$DIR/err" && exit 0; exit 2; }
q "$SECOND" -c "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n" && second checkpoint --compact >/dev/null 2>&1 && second down 2>/dev/null || exit 2
files() { find "$DIR/c/bucket/$PREFIX" -name '*.parquet' -o -name '*.skeleton' -o -name '*.cut' | wc -l; }; before=$(files)
q "$OLTP" -c "CREATE TABLE mine AS SELECT n FROM generate_series(1, 500000) n" || exit 2
for _ in 1 2 3; do q "$OLTP" -c "UPDATE mine SET n = n WHERE n = 1" && tm checkpoint --compact >/dev/null 2>&1 || exit 2; done
[ "$(files)" = "$before" ] || bad "of the second cluster's $before Parquet files, skeletons and cuts, $(files) are left"
rm -r "$DIR/second/nodes"/pageserver-*; timeout 15 "$BIN" up --detach --dir "$DIR/second" >/dev/null 2>&1 ||
    for node in safekeeper-{1,2,3} pageserver-{1,2} primary-1 gateway-1; do second node start $node 2>/dev/null; done
answer=$(q "$SECOND" -c "SELECT count(*) FROM t" 2>&1); [ "$answer" = 1000 ] || bad "its table, on cold pageservers: $answer"
exit $FAILED

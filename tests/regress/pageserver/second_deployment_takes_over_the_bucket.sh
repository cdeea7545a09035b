#!/usr/bin/env bash
# Bug: W9
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: a bucket that "already holds a cluster" is refused; "The nodes wait for the next step".
# deploying.md starts the nodes (step 3) before `deploy found` (step 4) looks at the bucket. If a layout names the --store of a cluster
# that exists, as a copied file does, they do not wait: no node compares the bucket's cluster with its own. The new pageserver deposes the
# other's uploader, again and again, and goes on after `found` has refused. CONTROL=1 gives the second cluster a prefix of its own.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n FROM generate_series(1, 50000) n" || exit 2
past=$(tm checkpoint --compact 2>/dev/null) && q "$OLTP" -c "TRUNCATE t" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
export AWS_ALLOW_HTTP=true AWS_REGION=us-east-1 AWS_ENDPOINT=$(st "s['store']['endpoint']") \
    AWS_ACCESS_KEY_ID=$(st "s['store']['access_key']") AWS_SECRET_ACCESS_KEY=$(st "s['store']['secret_key']")
base=$((${PORT:-7400} + 40)); mkdir "$DIR/data"
cat >"$DIR/layout.toml" <<END
options = ["--store", "s3://tidemark${CONTROL:+/staging}", "--port", "$base", "--retention", "2s"]
data = "$DIR/data"
[machines]
"127.0.0.2" = ["gateway-1", "primary-1", "safekeeper-1", "query-1"]
"127.0.0.3" = ["safekeeper-2", "pageserver-1"]
"127.0.0.4" = ["safekeeper-3", "pageserver-2"]
END
is_refused_with "already holds a cluster" "$BIN" deploy prepare "$DIR/layout.toml" --dir "$DIR/staging" && exit 0
nodes=; trap 'kill -9 $nodes 2>/dev/null; tm down --now >/dev/null 2>&1; [ -n "${KEEP:-}" ] && echo "kept $DIR" || rm -rf "$DIR"' EXIT
for file in "$DIR"/staging/machines/*/*.toml; do name=$(basename "$file" .toml); mkdir "$DIR/data/$name"
    "$BIN" "${name%-*}" --config "$file" >"$DIR/$name.log" 2>&1 & nodes+=" $!"; disown; done
sleep 45
echo "deploy found: $(timeout 30 "$BIN" deploy found --dir "$DIR/staging" 2>&1 | tail -n 1 | sed 's/:[0-9a-f]*@/:...@/')"
[ -n "${CONTROL:-}" ] || ! grep -h "uploading for shard" "$DIR"/pageserver-?.log || bad "the second cluster uploads to the first one's bucket"
q "$OLTP" -c "INSERT INTO t VALUES (0)" || exit 2
timeout 40 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 || bad "the first cluster's checkpoint fails, or does not end"
problems; grep -h "deposed\|generation" "$DIR"/c/logs/pageserver-?.log | tail -n 4
answer=$(q "$OLAP" -c "SET tidemark.read_at = '$past'" -c "SELECT count(*) FROM t" 2>&1)
[ "$answer" = 50000 ] || bad "with a retention of 24 h, the first cluster's position of a minute ago: $answer"
exit $FAILED

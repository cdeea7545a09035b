#!/bin/bash
# Bug: B324
# State: mended
# A copy of terabytes takes hours. It must outlast S3's throttling and a RequestTimeout, and keep what an interrupted attempt has written.
# Neither it nor a restore in place may list the days of garbage that a bucket with versions holds: here 200 pages of it.
. "$(dirname "$0")/../lib.sh"
s3; up --store s3://lake/main
q "$OLTP" -c "CREATE TABLE parcel AS SELECT g AS id, md5(g::text) AS label FROM generate_series(1, 50000) g" -c "CREATE TABLE other AS TABLE parcel" && AT=$(tm checkpoint --compact 2>/dev/null) || exit 2
copy() { tm restore --to "$AT" --into "$DIR/$1" --port $((${PORT:-7400} + 40)) "${@:2}"; }
count() { grep -cE "$1" "$S3/requests"; }
has_rows() { "$BIN" up --detach --dir "$DIR/$1" >/dev/null && "$BIN" verify --dir "$DIR/$1" &&
    [ "$(q "$("$BIN" status --json --dir "$DIR/$1" | python3 -c 'import json, sys; print(json.load(sys.stdin)["oltp_url"])')" -c "SELECT count(*) FROM parcel")" = 50000 ]
    local outcome=$?; "$BIN" down --now --dir "$DIR/$1"; return $outcome; }
echo 100000 >"$S3/garbage"

echo "15 ^(slowed|backup)/pages/" >"$S3/throttle"; echo "^slowed/lake/" >"$S3/idle-socket"
tm backup s3://lake/backup & backup=$!
copy slowed --store s3://lake/slowed || bad "the copy gave up"
wait $backup || bad "the backup gave up"
[ "$(count 'PUT 503')" -gt 0 ] && [ "$(count 'PUT 400')" -gt 0 ] || exit 2

# The last that a copy writes are its manifests.
echo "3600 ^resumed/pages/0/manifest" >"$S3/throttle"
"$BIN" restore --dir "$DIR/c" --to "$AT" --into "$DIR/resumed" --port $((${PORT:-7400} + 40)) --store s3://lake/resumed & attempt=$!
until [ "$(count 'PUT 503 .* resumed/')" -gt 0 ]; do kill -0 $attempt || exit 2; sleep 0.1; done
kill -9 $attempt; wait $attempt; rm "$S3/throttle"
damaged=$(find "$S3/objects" -name 'resumed%2Flake*parquet' | head -1); [ -n "$damaged" ] || exit 2
truncate -s 10 "$damaged"; before=$(count 'PUT 200 .* resumed/lake/tables/')
copy resumed --store s3://lake/resumed || bad "the second attempt failed"
written=$(($(count 'PUT 200 .* resumed/lake/tables/') - before))
[ "$before" -gt 1 ] && [ $written = 1 ] || bad "of $before files, of which one was damaged, it wrote $written again"
has_rows resumed || bad "the resumed copy lacks rows"

# The same into a local store, after the source has had a damaged file.
tm down >/dev/null || exit 2
source=${damaged/resumed%2F/main%2F}; cp "$source" "$DIR/whole"; truncate -s 10 "$source"
copy local && exit 2
cp "$DIR/whole" "$source"; find "$DIR/local/bucket/lake" -name '*.parquet' -printf '%i %T@ %p\n' | sort >"$DIR/first"; [ -s "$DIR/first" ] || exit 2
copy local || bad "the second attempt into a local store failed"
find "$DIR/local/bucket/lake" -name '*.parquet' -printf '%i %T@ %p\n' | sort | comm -13 - "$DIR/first" | grep . && bad "it wrote those again"
has_rows local || bad "the resumed local copy lacks rows"

[ "$(count VERSIONS)" = 0 ] || bad "copies listed $(count VERSIONS) pages of the lake's versions"
rm -r "$DIR"/c/nodes/*; tm restore || bad "the restore in place failed"
[ "$(count VERSIONS)" -le 4 ] || bad "a restore in place listed $(count VERSIONS) pages of the lake's versions"
exit $FAILED

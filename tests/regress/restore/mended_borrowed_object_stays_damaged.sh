#!/bin/bash
# Bug: C740
# State: mended
# Promised (docs/promises.md): damaged bytes "are mended from a replica". `verify` advises `checkpoint --compact`, which puts the object back.
# What happens: an object that a branch in S3 has borrowed is damaged. `checkpoint --compact` writes a whole copy under the branch's prefix,
# but every command reads the lender's first. So `verify`, `backup` and `branch detach` go on failing, while `status` says that all is well.
# The control: another borrowed object is missing, and the same repair works.
. "$(dirname "$0")/../lib.sh"
on() { timeout 60 "$BIN" "$@" --dir "$DIR/b"; }
also_stop() { on down --now; }
try() { local code; on "$@" >"$DIR/out" 2>&1; code=$?; echo "$1: exit $code: $(grep -v :// "$DIR/out" | tail -n 1 | cut -c1-300)"; return $code; }
s3; up --store s3://b/main --pageserver-memory 2GB --query-memory 2GB
q "$OLTP" -c "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 100000)" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
URL=$(tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 200)) 2>/dev/null) || exit 2
# The parent is stopped, so that it mends nothing. Nor does it once it has replaced those objects.
q "$URL" -c "INSERT INTO t VALUES (0)" && sleep 3 && try verify && tm down || exit 2

# The two largest images of pages that the branch has borrowed.
read -r damaged missing _ < <(ls -S "$S3/objects" | sed 's,%2F,/,g' | sed -n 's,^main/\(pages/.*/images-\),\1,p' |
    while read -r it; do grep -qa "$it" "$S3"/objects/main-branches*borrowed && echo "$it"; done | xargs)
is_mended() { try verify && exit 2
    try checkpoint --compact; sleep 2
    ls "$S3"/objects/main-branches*"${1##*/}" >/dev/null && echo "The branch has a copy of its own."
    local code=0; try verify || code=1; try backup "$DIR/backup-$2" || code=1; return $code; }

"$PY" -c "import boto3, os; boto3.client('s3', endpoint_url=os.environ['AWS_ENDPOINT']).delete_object(Bucket='b', Key='main/$missing')" || exit 2
is_mended "$missing" 1 || exit 2

file=$S3/objects/main%2F${damaged//\//%2F}; [ -f "$file" ] || exit 2
printf XXXXXXXX | dd of="$file" bs=1 seek=$(($(stat -c %s "$file") / 2)) conv=notrunc status=none
is_mended "$damaged" 2 || bad "verify or backup fails after the repair that they advise"
try checkpoint --compact; try status
timeout 60 "$BIN" branch detach b --dir "$DIR/c" >/dev/null || bad "the branch cannot be detached"
exit $FAILED

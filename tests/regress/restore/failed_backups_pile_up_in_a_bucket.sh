#!/bin/bash
# Bug: B157
# State: mended
# CI: no
# A destination that has once been full must take a backup again. A backup to a bucket fails before its last write, and its objects
# expire in the cluster. Right: the next one deletes them before it copies its own, though it fails too.
. "$(dirname "$0")/../lib.sh"
s3; up --replicas 1 --primaries 1 --query-nodes 0 --retention 1s --cut-interval 1s
snapshots() { find "$S3/objects" -name '*snapshot-*' | sort; }
fail() { q "$OLTP" -c "CREATE TABLE t$1 AS SELECT 1 AS n" && tm checkpoint --compact >/dev/null 2>&1 && ! tm backup s3://bucket/b >/dev/null 2>&1 || exit 2; }
echo 'pages/0/manifest' >"$S3/rejects"
fail 1; FIRST=$(snapshots); [ -n "$FIRST" ] || exit 2
fail 2; [ -z "$(comm -12 <(echo "$FIRST") <(snapshots))" ] || bad "the first one's objects are still there"
rm "$S3/rejects"; tm backup s3://bucket/b >/dev/null 2>&1 && tm restore --from s3://bucket/b --into "$DIR/copy" --dry-run >/dev/null || bad "the next backup is not whole"
exit $FAILED

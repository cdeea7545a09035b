#!/bin/bash
# Bug: B769
# State: open
# Promised: "Copies and backups wait out ten minutes of S3's throttling" (docs/restore.md), also on a machine whose role grants the bucket.
# What happens: a request that is told to slow down is sent again with its first signature. Once those keys have expired it gets 400, and the backup ends,
# though fresh keys were to be had all along. A role's keys are renewed five minutes before they end: LIFETIME=305 THROTTLE=330 is the case at full length.
# The control: the same throttling, with keys that last.
. "$(dirname "$0")/../lib.sh"
. "$HERE/lib/amazon.inc"
amazon
up --store s3://lake/main
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" || exit 2

echo "15 ^first/pages/" >"$S3/throttle"
tm backup s3://lake/first >"$DIR/out" 2>&1 || { cat "$DIR/out"; exit 2; }

echo "${LIFETIME:-8}" >"$S3/lifetime"; echo "${THROTTLE:-15} ^second/pages/" >"$S3/throttle"
if tm backup s3://lake/second >"$DIR/out" 2>&1; then echo "ok: it has waited"; else bad "$(grep -m1 ^error "$DIR/out" | sed 's/\(.\{90\}\).*\(.\{150\}\)/\1 … \2/')"; fi
exit $FAILED

#!/bin/bash
# Bug: B237
# State: mended
# CI: no
# Promised: `down` puts all that was committed in the bucket (P73). With the pageserver away, one transaction writes 1.2 GB of log.
# For each run that it uploads, `down` compares all the earlier ones with the safekeepers' again, and runs out of time. The control is MB=100.
. "$(dirname "$0")/../lib.sh"
up --primaries 1 --replicas 1 --safekeepers 1 --pageserver-memory 2GB
write() { q "$OLTP" -c "SELECT count(pg_logical_emit_message(true, 'x', repeat('x', 100000))) FROM generate_series(1, ${1}0)" >/dev/null; }
write 1 && { tm checkpoint && tm node stop pageserver-1; } >/dev/null 2>&1 && write "${MB:-1200}" || exit 2
began=$SECONDS; tm down 2>"$DIR/err" || bad "$(tail -n 1 "$DIR/err")"
echo "down took $((SECONDS - began)) s"
exit $FAILED

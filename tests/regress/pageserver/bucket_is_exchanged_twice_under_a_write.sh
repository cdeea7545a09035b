#!/bin/bash
# Bug: L23
# State: mended
# "Two histories never mix." Another history's bucket takes the place of an outside one for just the requests that write log, so each look
# finds the right one. The writer is the uploader, or `down`. Right: the other history gets no log.
# Cases: WRITER=checkpoint, WRITER=down
. "$(dirname "$0")/../lib.sh"
s3; up --replicas 1 --primaries 1 --query-nodes 0 --store s3://bucket/ours
q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
echo "ours other" >"$S3/log-goes-elsewhere"
q "$OLTP" -c "INSERT INTO t VALUES (1)" || exit 2
[ "${WRITER:=checkpoint}" = checkpoint ] || tm node stop pageserver-1 2>/dev/null || exit 2
timeout 80 "$BIN" "$WRITER" --dir "$DIR/c" >/dev/null 2>&1 &
puts() { grep -c " PUT 200 .* other/" "$S3/requests"; }
while kill -0 $! 2>/dev/null && [ "$(puts)" -lt 3 ]; do sleep 0.2; done
kill $! 2>/dev/null; wait $!
[ "$(puts)" -gt 0 ] || exit 2
! grep -E " (PUT|COPY) 200 .* other/log/" "$S3/requests" || bad "the other history was given log"
exit $FAILED

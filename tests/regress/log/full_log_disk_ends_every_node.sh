#!/bin/bash
# Bug: C24
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: a full disk on a pageserver, a query node or the store costs "only time", and runbook.md: "A waiting primary takes over in under two seconds".
# Only the disk with the nodes' logs is full here (a tmpfs, so this needs root). A node aborts at the first line that it cannot write, so one
# ordinary failover ends the waiting primary and others. Right: no node ends, and commits go on. CONTROL=1 leaves room.
mkdir -p "$DIR/small" && mount -t tmpfs -o size=1m tmpfs "$DIR/small" || exit 2
trap 'tm down --now >/dev/null 2>&1; umount -l "$DIR/small"; rm -rf "$DIR"' EXIT; ulimit -c 0
up; tm down >/dev/null 2>&1
mv "$DIR/c/logs" "$DIR/small/logs" && ln -s "$DIR/small/logs" "$DIR/c/logs" || exit 2
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS id" || exit 2
[ -n "${CONTROL:-}" ] || for file in "$DIR/small/rest" "$DIR"/small/logs/*; do yes '' >>"$file" 2>/dev/null; done
sleep 2; q "$OLTP" -c "INSERT INTO t VALUES (2)" || bad "no commit with a full disk for the logs"
old=$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')"); kill -9 $(st "*n['$old']['pids']")
end=$((SECONDS + 20))
until answer=$(PGCONNECT_TIMEOUT=5 timeout 6 psql -XqAt "$OLTP" -c "INSERT INTO t VALUES (3)" -c "SELECT 'ok'" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done
dead=$(st "' '.join(k for k, x in n.items() if not x['pids'] and k != '$old')")
echo "$old was killed; then: $(head -n 1 <<<"$answer")"
[ -z "$dead" ] || bad "these have ended by themselves: $dead"
[ "$answer" = ok ] || bad "no commit for 20 s"
exit $FAILED

#!/bin/bash
# Bug: C4
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: "Memory and disk stay bounded", and on a pageserver a full disk costs "only time". runbook.md: a pageserver's disk
# fills only if "--pageserver-disk is more than the disk. Lower it." Each pageserver gets 256 MB here, with a bound of 64 MB.
# Two caches of the lake's files, which that bound does not cover, take all the room. The pageserver then exits, and does so
# again soon after it is started. Needs root, for tmpfs. CONTROL=1 gives each 4 GB.
SIZE=256m; [ -n "${CONTROL:-}" ] && SIZE=4g
up --pageserver-disk 64MB --memory-table 4MB --retention 3s --cut-interval 1s --lake-grace 1s
tm down >/dev/null 2>&1
trap 'tm down --now >/dev/null 2>&1; umount -l "$DIR"/c/nodes/pageserver-?; rm -rf "$DIR"' EXIT
for d in "$DIR"/c/nodes/pageserver-?; do mount -t tmpfs -o size=$SIZE,mode=700 tmpfs "$d" || exit 2; done
up
q "$OLTP" -c "CREATE EXTENSION pgcrypto; CREATE TABLE t (v bytea)" || exit 2
down() { st "' '.join(k for k, x in n.items() if x['role'] == 'pageserver' and x['state'] == 'down')"; }
work() {    # The database never has more than 20 MB.
    timeout 40 psql -Xq "$OLTP" -c "TRUNCATE t; INSERT INTO t SELECT gen_random_bytes(1000) FROM generate_series(1, 20000)" &&
    timeout 40 "$BIN" checkpoint --compact --dir "$DIR/c"; } >/dev/null 2>&1
for round in $(seq 20); do work; [ "$(down | wc -w)" = 2 ] && break; [ $SECONDS -gt 200 ] && break; done
sizes() { for d in "$DIR"/c/nodes/pageserver-?; do echo "$(basename "$d"): $(cd "$d" && du -sm layers lake publisher 2>/dev/null | awk '{printf "%s %s MB  ", $2, $1}')"; done; }
sizes
[ -z "$(down)" ] && { echo "no pageserver has stopped in $round rounds"; exit 0; }
bad "after $round rounds, down: $(down); $(tail -qn1 "$DIR"/c/logs/pageserver-1.log | cut -c1-200)"
for attempt in 1 2 3; do
    for name in $(down); do timeout 20 "$BIN" node start "$name" --dir "$DIR/c" >/dev/null 2>&1; done
    timeout 15 psql -Xq "$OLTP" -c "TRUNCATE t; INSERT INTO t SELECT gen_random_bytes(1000) FROM generate_series(1, 20000)" >/dev/null 2>&1; sleep 5
    echo "started again ($attempt); down: $(down)"
done
exit $FAILED

#!/bin/bash
# Bug: B205
# State: open
# Needs: release 2422e60
# B205. With one replica of each shard, an upgrade from $OLD (2422e60) by `restart` must keep an idle session.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; up --replicas 1 --query-nodes 0; BIN=$NEW
got=$(q "$OLTP" -c "SELECT 1" -c "\\! '$BIN' restart --dir '$DIR/c' 2>/dev/null && echo restarted" -c "SELECT 2" 2>&1 | paste -sd' ')
echo "$got"; [[ $got == "1 restarted "* ]] || exit 2
[ "$got" = "1 restarted 2" ] || bad "the session was ended"
exit $FAILED

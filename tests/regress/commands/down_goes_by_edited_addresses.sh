#!/bin/bash
# Bug: L44
# State: mended
# L44. With addresses in cluster.toml edited for the next start, `down` discards unlogged rows unasked. CONTROL=1 edits nothing.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT 1 n" || exit 2
[ -n "${CONTROL:-}" ] || sed -i '/address = /s/127.0.0.1/127.0.0.2/' "$DIR/c/cluster.toml"
tm down && bad "down has discarded unlogged rows without --discard-unlogged"
exit "$FAILED"

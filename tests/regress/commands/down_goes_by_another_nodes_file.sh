#!/bin/bash
# Bug: L44
# State: mended
# L44. L44 again: the primary's addresses are edited for the next start, another node is restarted, and `down` discards unlogged rows. CONTROL=1 restarts none.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT 1 n" || exit 2
sed -i '/^name = "primary-1"/,/^$/s/127.0.0.1/127.0.0.2/' "$DIR/c/cluster.toml"
[ -n "${CONTROL:-}" ] || { tm node stop safekeeper-1 && tm node start safekeeper-1; } || exit 2
[ "$(q "$OLTP" -c "TABLE u")" = 1 ] || exit 2
tm down && { up; bad "down has discarded unlogged rows without --discard-unlogged: $(q "$OLTP" -c "SELECT count(*) FROM u") are left"; }
exit "$FAILED"

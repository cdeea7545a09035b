#!/bin/bash
# Bug: C44
# State: mended
# CI: no
# C44. A backup of a stopped cluster kills the store of the cluster that came up meanwhile. CONTROL=1 waits for the backup.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --store-latency 1s
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm down || exit 2
tm backup "$DIR/backup" & sleep 1
[ -z "${CONTROL:-}" ] || wait
tm up --detach >/dev/null || bad "up failed"; wait
[ "$(st "n['store-1']['state']")" != down ] || bad "backup has killed the running cluster's store"
exit "$FAILED"

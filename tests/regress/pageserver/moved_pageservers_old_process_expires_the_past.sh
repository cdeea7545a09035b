#!/bin/bash
# Bug: L69
# State: mended
# Every position within the retention can be read (P31), and the status says what is wrong (P222).
# docs/deploying.md says only to stop a node before it moves, so its unit starts again when its old machine reboots. That process
# finds its name in the manifest, takes the uploads from the new one, and expires the past by the retention in its old file.
# Here that was 5 s, and every node of the layout has had 24 hours since. The control reads while the old process stays down.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST="2:gateway-1,primary-1,safekeeper-1,store-1,query-1 4:pageserver-2"
read_for() { local end=$((SECONDS + $1)); got=100
    while [ $SECONDS -lt $end ] && [ "$got" = 100 ]; do q "$OLTP" -c "INSERT INTO t VALUES (0)" || exit 2; sleep 1
        got=$(q "$OLAP" -c "SET tidemark.read_at = '$position'" -c "SELECT count(*) FROM t" 2>&1); done; }
TOP='options = ["--retention", "5s"]' found $REST 3:pageserver-1
stop pageserver-1@3; prepare $REST 5:pageserver-1 || exit 2; install; until_well && restart pageserver-2@4 query-1@2 primary-1@2 gateway-1@2 || exit 2
stop pageserver-2@4; within 60 checkpoint >/dev/null 2>&1; start pageserver-2@4; until_well || exit 2    # So that pageserver-1 uploads.
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS a" && position=$(within 60 checkpoint 2>/dev/null) || exit 2
read_for 35; [ "$got" = 100 ] || { echo "control: $got"; exit 2; }
start pageserver-1@3
read_for 45; [ "$got" = 100 ] || bad "$got. Problems in the status: $(st "s['problems']")"
exit $FAILED

#!/bin/bash
# Bug: L73
# State: mended
# A stray deletion hides log/ in a versioned bucket, with the last commits. A pageserver then claims the manifest, with no safekeeper
# to archive that log from again. `restore` must still undelete it. Control: no pageserver starts.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned
run() { rm -rf "$DIR/c"; up --store "s3://lake/$1" --replicas 1 --primaries 1 --query-nodes 0
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(2, 100)" && tm down 2>/dev/null || exit 2
    boto "remove('$1/log/'); time.sleep(2)" || exit 2
    tag() { boto "print(s.head_object(Bucket='lake', Key='$1/pages/0/manifest')['ETag'])"; }
    if [ "$1" = claimed ]; then
        local before end=$((SECONDS + 120)); before=$(tag "$1"); tm node start pageserver-1 2>/dev/null
        while [ "$(tag "$1")" = "$before" ]; do [ $SECONDS -lt $end ] || exit 2; done
    fi
    tm down --now 2>/dev/null; rm -r "$DIR/c/nodes"; tm restore >/dev/null || exit 2
    up; ROWS=$(q "$OLTP" -c "SELECT count(*) FROM t"); tm down --now 2>/dev/null; }
run idle; [ "$ROWS" = 100 ] || exit 2
run claimed; [ "$ROWS" = 100 ] || bad "restore succeeded with $ROWS rows of 100, though the bucket's versions have all"
exit $FAILED

#!/bin/bash
# Bug: L80 L290
# State: mended
# Cases: SET_ASIDE=0, SET_ASIDE=1
# A safekeeper stops with a commit that no other got. The next primary goes on without it, while the store stalls. Then the two other
# safekeepers' disks are lost. The pageserver's layers have the later, acknowledged commits: `restore` must keep those, as its dry run
# says, and not the deposed primary's. Control: the same without that primary's last write.
. "$(dirname "$0")/../lib.sh"
node() { tm node "$@" >/dev/null 2>&1 || exit 2; }
ROWS="SELECT string_agg(DISTINCT a, ',' ORDER BY a) FROM t"
trial() {
    up --replicas 1 --primaries 1 --memory-table 1MB
    q "$OLTP" -c "CREATE TABLE t AS SELECT 'before' a" && tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
    rm -f "$DIR/go" "$DIR/in"
    { echo "SELECT 1 \\g $DIR/in"; until [ -e "$DIR/go" ]; do sleep 0.1; done; echo "$1"; } | q "$OLTP" >/dev/null 2>&1 &
    for _ in {1..300}; do [ -s "$DIR/in" ] && break; sleep 0.1; done
    read -r one two primary < <(st "*(n[x]['pids'][0] for x in ('safekeeper-1', 'safekeeper-2', 'primary-1'))")
    kill -9 "$one" "$two"; touch "$DIR/go"
    [ -z "$1" ] || for _ in {1..100}; do grep -rqa deposed "$DIR/c/nodes/safekeeper-3" && break; sleep 0.1; done
    sleep 1; kill -9 "$primary"; node stop safekeeper-3
    node start safekeeper-1; node start safekeeper-2; node start primary-1
    for _ in {1..60}; do q "$OLTP" -c "SELECT" >/dev/null 2>&1 && break; sleep 1; done
    q "$OLTP" -c "INSERT INTO t SELECT 'acknowledged' FROM generate_series(1, 100)" -c "CREATE TABLE filler AS SELECT generate_series(1, 300000)" || exit 2
    q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "SELECT count(*) FROM filler" >/dev/null || exit 2
    [ "$(q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "$ROWS")" = acknowledged,before ] || exit 2
    sleep 1; tm down --now 2>/dev/null; rm -r "$DIR"/c/nodes/safekeeper-{1,2}
    [ "${SET_ASIDE:-0}" = 0 ] || rm "$DIR/c/nodes/safekeeper-3/progress"
    SAID=$(tm restore --dry-run 2>/dev/null) && REACHED=$(tm restore) || exit 2
    up; GOT=$(q "$OLTP" -c "$ROWS")
    echo "The dry run said $SAID, the restore reached $REACHED, and the rows are: $GOT"
    tm down --now >/dev/null 2>&1; rm -r "$DIR/c"
    [ "$GOT" = acknowledged,before ]
}
trial "" || exit 2
trial "INSERT INTO t VALUES ('deposed');" || bad "the restore gave up acknowledged commits that a pageserver had, or took a deposed primary's"
exit $FAILED

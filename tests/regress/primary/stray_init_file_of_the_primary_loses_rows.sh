#!/bin/bash
# Bug: L75
# State: mended
# Promised: the primary's disk is only a cache. Damaged files are never served, and cost a failover at most.
# An empty file appears in the leader's directory, named as a logged table's init fork. The leader takes the table's pages for empty,
# and VACUUM destroys the committed rows for good. Control: the same steps with no such file. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --set autovacuum=off
try() { for _ in 1 2 3; do timeout 20 psql -XqAt -v ON_ERROR_STOP=1 "$1" -c "$2" 2>/dev/null && return; sleep 1; done; return 1; }
trial() {
    q "$OLTP" -c "CREATE TABLE $1 AS SELECT generate_series(1, 10000) AS id" || exit 2
    tm down >/dev/null 2>&1; up
    file=$(q "$OLTP" -c "SELECT pg_relation_filepath('$1')") || exit 2
    (cd "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*/base/.. && $2 "${file}_init") || exit 2
    got=$(try "$OLTP" "SELECT count(*) FROM $1") && [ "$got" != 10000 ] && echo "the leader counts $got of 10000 rows"
    try "$OLTP" "VACUUM $1"
    tm down --now >/dev/null 2>&1; up
    for url in "$OLTP" "$OLAP"; do got=$(try "$url" "SELECT count(*) FROM $1"); [ "$got" = 10000 ] || echo "after a restart, port ${url##*:} has $got of 10000 rows"; done
}
trial control : >"$DIR/wrong"; [ ! -s "$DIR/wrong" ] || { echo "the control failed"; exit 2; }
trial stray touch >"$DIR/wrong"; [ ! -s "$DIR/wrong" ] || bad "$(cat "$DIR/wrong")"
exit $FAILED

#!/bin/bash
# Bug: L16
# State: mended
. "$(dirname "$0")/../lib.sh"
# "Two histories never mix." As histories_without_a_commit_look_alike, but the safekeepers have trimmed the last commit, the other history has
# outlived its retention, and the pageserver's disk is empty. Right: the row is 'new', or the status names the other history.
node() { local verb=$1 name; shift; for name; do timeout 60 "$BIN" node $verb $name --dir "$DIR/c" >/dev/null 2>&1; done; }
copy() { rm -rf "$2"; cp -a --sparse=always "$1" "$2" || exit 2; }
prepare() { q "$OLTP" -c "BEGIN; INSERT INTO t VALUES ('$1'); PREPARE TRANSACTION 'x'" || exit 2; }
same_end() { q "$OLTP" -c "SELECT pg_switch_wal(), pg_logical_emit_message(false, '', ''), pg_switch_wal()" >/dev/null || exit 2; }
publish() { tm checkpoint >/dev/null 2>&1 && sleep "$1" || exit 2; }
up --query-nodes 0 --replicas 1 --retention 1s --cut-interval 1s --lake-grace 1s --set autovacuum=off
q "$OLTP" -c "CREATE TABLE t (history text)" || exit 2
q "$OLTP" -c "BEGIN; $(for _ in 1 2 3 4; do echo "INSERT INTO t VALUES ('none'); SELECT pg_switch_wal();"; done) ROLLBACK" >/dev/null || exit 2
publish 4; tm down >/dev/null 2>&1 || exit 2
copy "$DIR/c/nodes" "$DIR/nodes"; copy "$DIR/c/bucket" "$DIR/bucket"
up; prepare old; publish 18; same_end; publish 4
tm down --now >/dev/null 2>&1
copy "$DIR/c/bucket" "$DIR/other"; copy "$DIR/nodes" "$DIR/c/nodes"; copy "$DIR/bucket" "$DIR/c/bucket"

up; prepare new; same_end
node stop store-1 pageserver-1; rm -r "$DIR/c/nodes/pageserver-1"; copy "$DIR/other" "$DIR/c/bucket"; node start store-1 pageserver-1
for _ in $(seq 60); do [[ $(problems) = *'another history'* ]] && { echo "It was noticed."; exit 0; }
    [ "$(st "n['pageserver-1']['state']")" = up ] && break; sleep 0.5; done
q "$OLTP" -c "COMMIT PREPARED 'x'" && tm handover >/dev/null 2>&1 || exit 2
rows=$(q "$OLTP" -c "SELECT history FROM t")
[ "$rows" = new ] || bad "'new' was committed, and the table has '$rows'"
exit $FAILED

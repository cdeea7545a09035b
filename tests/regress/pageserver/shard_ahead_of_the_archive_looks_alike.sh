#!/bin/bash
# Bug: L15
# State: mended
. "$(dirname "$0")/../lib.sh"
# "Two histories never mix." As histories_without_a_commit_look_alike, but in the other history only the second shard had published, and no log
# was archived. So there is nothing to compare but the fingerprint. Right: every row is 'new', or the status names the other history.
node() { local verb=$1 name; shift; for name; do timeout 60 "$BIN" node $verb $name --dir "$DIR/c" >/dev/null 2>&1; done; }
copy() { rm -rf "$2"; cp -a --sparse=always "$1" "$2" || exit 2; }
each() { for n in 1 2 3 4 5 6 7 8; do echo "${1//N_/$n};"; done; }
prepare() { { echo "BEGIN;"; each "INSERT INTO tN_ VALUES ('$1')"; echo "PREPARE TRANSACTION 'x';"; } | q "$OLTP" || exit 2; }
published() { local shard=$(st "n['pageserver-2']['archived']"); [ "$shard" != None ] && echo "$shard"; }
up --query-nodes 0 --shards 2 --replicas 1 --set autovacuum=off
each "CREATE TABLE tN_ (history text)" | q "$OLTP" && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
copy "$DIR/c/nodes" "$DIR/nodes"; copy "$DIR/c/bucket" "$DIR/bucket"
up; prepare old; tm checkpoint >/dev/null 2>&1 && other=$(published) || exit 2
tm down --now >/dev/null 2>&1
copy "$DIR/c/bucket/pages/1" "$DIR/other"; copy "$DIR/nodes" "$DIR/c/nodes"; copy "$DIR/bucket" "$DIR/c/bucket"

up; node stop store-1; prepare new
echo "the other history's manifest is at $other, and this log ends at $(st "s['commit_lsn']")"
node stop pageserver-2; copy "$DIR/other" "$DIR/c/bucket/pages/1"; node start store-1 pageserver-2
for _ in $(seq 60); do problems | grep -q 'another history' && { echo "It was noticed."; exit 0; }
    [ "$(published)" = "$other" ] && break; sleep 0.5; done
node stop pageserver-2; node start pageserver-2
q "$OLTP" -c "COMMIT PREPARED 'x'" && tm handover >/dev/null 2>&1 || exit 2
rows=$(each "SELECT history FROM tN_" | q "$OLTP" | sort -u | xargs)
[ "$rows" = new ] || bad "'new' was committed, and the tables have '$rows'"
exit $FAILED

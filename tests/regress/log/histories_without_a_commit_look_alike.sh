#!/bin/bash
# Bug: L2
# State: mended
. "$(dirname "$0")/../lib.sh"
# "Two histories never mix." All machines go back with their memory, which is imitated by hiding the bucket's later objects from the election.
# Both histories then write rows of one size, and neither commits before the bucket's manifest. Their fingerprints are the same, so the pageservers
# adopt the other history's pages, and the commit that follows has its rows. Right: the row is 'new', or the status names the other history.
node() { local verb=$1 name; shift; for name; do timeout 60 "$BIN" node $verb $name --dir "$DIR/c" >/dev/null 2>&1; done; }
copy() { rm -rf "$2"; cp -a --sparse=always "$1" "$2" || exit 2; }
prepare() { q "$OLTP" -c "BEGIN" -c "INSERT INTO t VALUES ('$1')" -c "PREPARE TRANSACTION 'x'" || exit 2; }
up --query-nodes 0 --replicas 1 --set autovacuum=off
q "$OLTP" -c "CREATE TABLE t (history text)" && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
copy "$DIR/c/nodes" "$DIR/nodes"; copy "$DIR/c/bucket" "$DIR/bucket"
up; prepare old; tm checkpoint >/dev/null 2>&1 || exit 2
other=$(st "s['archived_lsn']"); tm down --now >/dev/null 2>&1
copy "$DIR/c/bucket" "$DIR/other"; copy "$DIR/nodes" "$DIR/c/nodes"; copy "$DIR/bucket" "$DIR/c/bucket"

up; node stop store-1; prepare new
echo "the other history's manifest is at $other, and this log ends at $(st "s['commit_lsn']")"
node stop pageserver-1; copy "$DIR/other" "$DIR/c/bucket"; node start store-1 pageserver-1
for _ in $(seq 60); do problems | grep -q 'another history' && { echo "It was noticed."; exit 0; }
    [ "$(st "s['archived_lsn']")" = "$other" ] && break; sleep 0.5; done
node stop pageserver-1; node start pageserver-1
q "$OLTP" -c "COMMIT PREPARED 'x'" && tm handover >/dev/null 2>&1 || exit 2
row=$(q "$OLTP" -c "SELECT history FROM t")
[ "$row" = new ] || bad "'new' was committed, and the table has '$row'"
exit $FAILED

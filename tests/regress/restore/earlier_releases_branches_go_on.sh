#!/bin/bash
# Bug: W713 W714 L705
# State: mended
# Needs: release 6473b158
# Promised: what an earlier release has made goes on. It has a branch with a branch, one whose `create` was killed, and one that `up` finished after
# such a kill, so that the register calls it unfinished though it has commits.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; BIN=${OLD:?}; port=${PORT:-7400}
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
also_stop() { for it in staging feature killed opened; do on $it down --now; done; }
create() { exec "$BIN" branch create "$2" --dir "$DIR/$1" --into "$DIR/$2" --port $((port + ${3:-100})); }
kill_creation() { create c "$1" >/dev/null 2>&1 & local first=$!
    until [ -e "$DIR/$1/cluster.toml" ]; do kill -0 $first || exit 2; sleep 0.01; done
    kill -9 $first; wait $first && exit 2; on "$1" down --now; }
listed() { on "$1" branch list --json | python3 -c "import json, sys; print(*sorted(it['name'] + '?' * (it['lsn'] is None) for it in json.load(sys.stdin)))"; }
has() { local url; url=$(on "$1" up --detach) && [ "$(q "$url" -c "SELECT sum(n) FROM t")" = "$2" ] && on "$1" down --now || bad "$1 does not have $2"; }
s3; up --store s3://b/main --query-nodes 0 --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && (create c staging) && url=$(create staging feature 200) && q "$url" -c "INSERT INTO t VALUES (10)" || exit 2
on staging down && on feature down || exit 2
kill_creation killed; kill_creation opened
url=$(on opened up --detach) && q "$url" -c "INSERT INTO t VALUES (100)" && on opened down && q "$OLTP" -c "INSERT INTO t VALUES (1000)" && tm down || exit 2

BIN=$NEW; up
[ "$(listed c), $(listed staging)" = "killed? opened staging, feature" ] || bad "the lists are: $(listed c), $(listed staging)"
(create c opened) && bad "a branch with commits has been made again"
has opened 101
(create c killed) || bad "the unfinished branch cannot be made again"
has killed 1001; has feature 11
tm branch detach staging && bad "staging has left its branch on the old bucket"
on staging branch detach feature && tm branch detach staging && tm branch delete killed && tm branch delete opened || bad "the branches cannot be ended"
has feature 11; has staging 1
exit "$FAILED"

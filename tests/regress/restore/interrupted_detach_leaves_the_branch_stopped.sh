#!/bin/bash
# Bug: B765
# State: mended
# Promised (docs/branches.md): `detach` restarts the branch, and an interrupted command is run again. What happened: it was killed once it had
# stopped the branch. The second attempt found a stopped cluster, and left it so. The control: a branch that its user has stopped stays stopped.
. "$(dirname "$0")/../lib.sh"
on() { "$BIN" "${@:2}" --dir "$DIR/$1"; }
also_stop() { on b down --now; on control down --now; }
s3; up --store s3://b/main --query-nodes 0 --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" || exit 2
create() { tm branch create "$1" --into "$DIR/$1" --port $((${PORT:-7400} + 100)); }
url=$(create control) && on control down && tm branch detach control || exit 2
q "$url" -c "SELECT 1" 2>/dev/null && bad "a stopped branch has been started"

url=$(create b) && gateway=$(on b status --json | python3 -c "import json, sys; print(*(it['pids'][0] for it in json.load(sys.stdin)['nodes'] if it['name'] == 'gateway-1'))") || exit 2
"$BIN" branch detach b --dir "$DIR/c" & first=$!
while grep -qs . "/proc/$gateway/cmdline"; do kill -0 $first || exit 2; sleep 0.01; done
kill -9 $first; wait $first && exit 2
tm branch detach b >/dev/null || bad "the second attempt fails"
[ "$(q "$url" -c "SELECT count(*) FROM t")" = 1000 ] || bad "the branch is not running"
exit "$FAILED"

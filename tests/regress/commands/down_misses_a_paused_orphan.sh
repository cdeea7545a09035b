#!/bin/bash
# Bug: U9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "`down` ends every process, paused ones too". Without CAP_SYS_PTRACE, as in most containers, root cannot see where another
# user's process works. So a backend that is paused, and whose primary was killed, is left behind, and `down` says nothing.
[ "$(id -u)" = 0 ] || exit 2
up --query-nodes 0
q "$OLTP" -c "SELECT pg_backend_pid()" -c "\\! sleep 5" >"$DIR/pid" 2>&1 &
until [ -s "$DIR/pid" ]; do sleep 0.1; done
backend=$(head -n 1 "$DIR/pid"); postmaster=$(awk '/^PPid/ {print $2}' "/proc/$backend/status") && kill -STOP "$backend" || exit 2
kill -9 "$(st "[x['pids'][0] for x in n.values() if x['state'] == 'leading'][0]")" "$postmaster"
grep -q '^State:.*stopped' "/proc/$backend/status" || exit 2
setpriv --bounding-set -sys_ptrace --inh-caps -sys_ptrace "$BIN" down --now --dir "$DIR/c" 2>"$DIR/err" || { cat "$DIR/err"; grep -qw "$backend" "$DIR/err" && exit 0; exit 2; }
grep -qs '^State:.*stopped' "/proc/$backend/status" && { bad "down succeeded, and left the backend $backend"; kill -9 "$backend"; }
exit $FAILED

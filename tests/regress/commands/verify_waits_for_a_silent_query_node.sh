#!/bin/bash
# Bug: B758
# State: open
# Promised: "verify" works on a deployment, and uses the first query node that answers.
# What happens: while one of two query nodes is silent, as on a lost machine, it stands still for two minutes in each database, and
# does not say why. The control: that node is dead, and its machine refuses the connection.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 2
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) x" || exit 2
verifies() { local began=$SECONDS code; timeout 60 "$BIN" verify --dir "$DIR/c" >"$DIR/out" 2>&1; code=$?
    echo "$1: status $code after $((SECONDS - began)) s: $(tail -n 2 "$DIR/out" | tr '\n' ' ')"; return $code; }

tm node stop query-1 >/dev/null 2>&1; verifies "query-1 is stopped" || exit 2
tm node start query-1 >/dev/null 2>&1 || exit 2
kill -STOP "$(st "n['query-1']['pids'][0]")" || exit 2
verifies "query-1 is silent" || bad "verify of 1,000 rows has not ended in a minute, though query-2 is well"
exit $FAILED

#!/bin/bash
# Bug: B263
# State: mended
# CI: no
# Promised: `status` says what is wrong, and a move goes on "each once status says that all is well" (deploying.md, "Changing it"; P222).
# Happens: both pageservers are moved, and the waiting primary is restarted, as the manual says. It takes over by itself. The old leader
# now waits with the old addresses, and can never lead, but the status says that all is well. When the leader dies, writes stop for good.
# Control: CONTROL=1 restarts the old leader too, and it then takes over.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
in_state() { st "''.join(k for k, x in n.items() if x['role'] == 'primary' and x['state'] == '$1')"; }
await() { local end=$((SECONDS + $1)); shift; until "$@"; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
leads() { [ "$(in_state leading)" = "$1" ]; }
has_waiter() { [ -n "$(in_state waiting)" ]; }
is_well() { tm status | grep -q "All is well"; }
is_unwell() { ! is_well; }
writes() { PGCONNECT_TIMEOUT=5 timeout 10 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (2)" 2>/dev/null; }
found; q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS id" && await 20 has_waiter || exit 2
old=$(in_state leading); new=$(in_state waiting)

stop pageserver-{1,2}; sed -i 's/, "pageserver-[12]"//' "$DIR/layout.toml"
printf '%s\n' '"127.0.0.7" = ["pageserver-1"]' '"127.0.0.8" = ["pageserver-2"]' >>"$DIR/layout.toml"
tm deploy prepare "$DIR/layout.toml" >/dev/null 2>&1 && cp "$DIR"/c/machines/*/*.toml "$DIR/etc" || exit 2
start pageserver-{1,2}
for node in gateway-{1,2} query-1 "$new"; do stop "$node"; start "$node"; done
await 20 leads "$new" || tm handover || exit 2
[ -z "${CONTROL:-}" ] || { stop "$old"; start "$old"; }
await 20 writes || exit 2
if ! await 20 is_well || await 20 is_unwell; then tm status; [ -z "${CONTROL:-}" ] && exit 0; exit 2; fi

SIGNAL=-KILL stop "$new"
await 30 writes && exit 0
tm status | tail -n 4
stop "$old"; start "$old"; await 30 writes || exit 2
bad "all was said to be well for 20 s, but $old could not take over until it was restarted"
exit $FAILED

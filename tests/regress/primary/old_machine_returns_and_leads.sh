#!/bin/bash
# Bug: C730
# State: mended
# Promised: when the leading primary dies, writes resume within 3 s, and a leader that the gateways do not reach gives way.
# What happens: a machine with a gateway and a primary is lost, and both are moved as "status" advises. Later it boots again, and its
# units start. At a failover its primary is elected. No gateway of the layout knows that address, but its own old gateway calls it, so
# it never gives way. Nothing can be written until somebody stops the old machine, which "status" does not name.
# The control: the same failover before the old machine is back.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/machines.bash"
REST=("3:gateway-2,primary-2" "5:safekeeper-1,store-1" "6:safekeeper-2,pageserver-1" "7:safekeeper-3,pageserver-2,query-1")
# In a session of its own, as under a service manager.
start() { local it; for it; do setsid "$BIN" "${it%-*}" --config "$DIR/m${it#*@}/${it%@*}.toml" >>"$DIR/$it.log" 2>&1 & PID[$it]=$!; done; }
found 2:gateway-1,primary-1 "${REST[@]}"
q "$OLTP" -c "CREATE TABLE t (x int)" || exit 2
ALL="${OLTP%@*}@127.0.0.9:7400,127.0.0.3:7400/postgres?connect_timeout=3"

SIGNAL=-KILL stop gateway-1@2 primary-1@2
prepare 9:gateway-1,primary-1 "${REST[@]}" || exit 2
install; until_up gateway-1 && sleep 2 || exit 2
within 200 deploy restart >"$DIR/restart.out" 2>&1 & command=$!
while kill -0 $command 2>/dev/null; do sleep 0.2; for it in "${!PID[@]}"; do kill -0 "${PID[$it]}" 2>/dev/null || start "$it"; done; done
wait $command && until_well || { cat "$DIR/restart.out"; exit 2; }

writes_within() { local end=$((SECONDS + $1)); until q "$ALL" -c "INSERT INTO t VALUES (1)" 2>"$DIR/error"; do [ $SECONDS -lt $end ] || return 1; sleep 0.2; done; }
# The leader dies, and is started again once another has had its chance.
fail_over() { local it name began
    name=$(st "[k for k, x in n.items() if x['state'] == 'leading'][0]") || exit 2
    for it in "${!PID[@]}"; do [[ $it == "$name"@[39] ]] && break; done
    SIGNAL=-KILL stop "$it"; began=$SECONDS; sleep 3; start "$it"
    writes_within 40 || return 1
    echo "$name died, and writes had resumed after $((SECONDS - began)) s"; until_up_all; sleep 3; }
# All is not well while the old machine runs.
until_up_all() { local end=$((SECONDS + 60))
    until [ "$(st "all(x['state'] in ('up', 'leading', 'waiting') for x in n.values())")" = True ] || [ $SECONDS -gt $end ]; do sleep 0.3; done; }

fail_over || exit 2
echo "The old machine is back."
start gateway-1@2 primary-1@2; sleep 6
for _ in {1..10}; do
    fail_over && continue
    bad "no gateway of the layout has taken a write for 40 s: $(tail -n 2 "$DIR/error" | tr '\n' ' ')"
    tm status | grep -v ://; tail -n 2 "$DIR"/primary-*.log
    SIGNAL=-KILL stop gateway-1@2; writes_within 30 && echo "Writes resumed once the old gateway was stopped."
    break
done
for _ in {1..60}; do [ "$(tm status | grep -cE '(gateway|primary)-1 at 127.0.0.2:.* has been moved to 127.0.0.9')" = 2 ] && exit $FAILED; sleep 1; done
bad "status does not name both nodes of the old machine"
exit $FAILED

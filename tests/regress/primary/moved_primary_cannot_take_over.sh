#!/bin/bash
# Bug: B211
# State: mended
# CI: no
# Promised: after moving a node, "restart the others one at a time, each once status says that all is well. Run handover before the
# leader's turn" (deploying.md, "Changing it"; P219, P222). No order is given.
# Happens: the status says that all is well, but no gateway knows where the waiting primary has gone, so `handover` fails after a minute.
# Control: the same once the gateways have been restarted.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
found; moved=$(st "''.join(k for k, x in n.items() if x['role'] == 'primary' and x['state'] != 'leading')"); [[ $moved == primary-? ]] || exit 2
stop "$moved"; sed -i "s/, \"$moved\"//" "$DIR/layout.toml"; echo "\"127.0.0.7\" = [\"$moved\"]" >>"$DIR/layout.toml"
tm deploy prepare "$DIR/layout.toml" >/dev/null 2>&1 && cp "$DIR"/c/machines/*/*.toml "$DIR/etc" || exit 2; start "$moved"
is_well() { for _ in {1..15}; do sleep 1; tm status | grep -q "All is well" && return; done; return 1; }
is_well || { tm status | grep -q "^\(warning\|OUTAGE\).*gateway" && exit 0; exit 2; }
timeout 25 "$BIN" handover --dir "$DIR/c" && exit 0
stop gateway-{1,2}; start gateway-{1,2}; is_well && timeout 25 "$BIN" handover --dir "$DIR/c" || exit 2
bad "all was said to be well, but $moved could not take over until the gateways were restarted"
exit $FAILED

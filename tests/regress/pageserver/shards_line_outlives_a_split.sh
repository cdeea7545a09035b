#!/bin/bash
# Bug: B254
# State: mended
# CI: no
# B254. Promised: `deploy prepare` refuses a layout in which a shard has no pageserver (docs/deploying.md).
# Every `restore --config` now says to put "shards = N" in the layout. That line outlasts a later split, so `prepare` takes the old count,
# and accepts a layout with no pageserver for the new shard. CONTROL=1 leaves the line out.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
soon() { local end=$((SECONDS + 40)); until "$@" 2>"$DIR/said"; do [ $SECONDS -lt $end ] || { cat "$DIR/said" >&2; exit 2; }; sleep 0.5; done; }
more='"127.0.0.7" = ["pageserver-3", "pageserver-4"]'
found; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm checkpoint >/dev/null 2>&1 || exit 2
also_stop; rm -rf "$DIR"/data/safekeeper-*/*; start store-1 safekeeper-{1,2,3}
soon tm restore --config "$DIR/etc/gateway-1.toml" >/dev/null
told=$(grep -oE '(epoch|shards) = [0-9]+' "$DIR/said"); [ -z "${CONTROL:-}" ] || told=$(grep epoch <<<"$told")
also_stop; layout "$told" "$more" || exit 2
start $NODES; soon q "$OLTP" -c ""; soon tm reshard 2 >/dev/null
! layout "$told" || bad "the cluster has $(st "s['shards']") shards, and prepare takes a layout with pageservers for one"
exit $FAILED

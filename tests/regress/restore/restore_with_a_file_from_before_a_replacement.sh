#!/bin/bash
# Bug: C29
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P71, P78: the bucket alone brings the database back, by `restore --config` "with any node's configuration" (docs/restore.md), and after a
# replacement "no other node needs a restart or a new file" (docs/runbook.md). But with such a file the restore succeeds, and no safekeeper
# ever founds the new epoch. The status says to wait. Right: the cluster starts, or the restore refuses that file and takes a newer one.
# CONTROL=1 restores with a newer file at once.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id" && cp "$DIR/c/config/primary-1.toml" "$DIR/old.toml" || exit 2
tm safekeepers replace safekeeper-2 >/dev/null 2>&1 && tm checkpoint >/dev/null 2>&1 || exit 2
NODES=$(st "' '.join(n)"); NEW=$DIR/c/config/store-1.toml
tm down --now >/dev/null 2>&1; rm -r "$DIR"/c/nodes/{safekeeper,pageserver,primary,query}-*
tm node start store-1 >/dev/null 2>&1 && grep -q safekeeper-4 "$NEW" || exit 2
[ -z "${CONTROL:-}" ] || cp "$NEW" "$DIR/old.toml"
tm restore --config "$DIR/old.toml" >/dev/null 2>"$DIR/said" || { echo "refused, so once more with a newer file"; tm restore --config "$NEW" >/dev/null 2>"$DIR/said"; } || { bad "no restore succeeds"; exit 1; }
epoch=$(grep -oE 'epoch = [0-9]+' "$DIR/said") && sed -i "s/^epoch = 0$/$epoch/" "$DIR/c/cluster.toml" && grep -qx "$epoch" "$DIR/c/cluster.toml" || exit 2
tm node stop store-1 >/dev/null 2>&1
for name in store-1 $NODES; do timeout 10 "$BIN" node start "$name" --dir "$DIR/c" >/dev/null 2>&1; done
end=$((SECONDS + 60))
until [ "$(PGCONNECT_TIMEOUT=5 q "$OLTP" -c "SELECT count(*) FROM t" 2>/dev/null)" = 1000 ]; do
    [ $SECONDS -lt $end ] || { bad "a minute after a restore that succeeded, nothing is served"; tm status | grep -A1 '^OUTAGE' | head -n 2; tm down --now >/dev/null 2>&1; break; }
    sleep 1
done
exit $FAILED

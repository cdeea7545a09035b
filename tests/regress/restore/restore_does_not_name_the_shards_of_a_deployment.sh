#!/bin/bash
# Bug: C69
# State: mended
# CI: no
# C69. Promised: a deployment goes on from a backup in the bucket's place, with "the epoch = N that it prints, and any shards = N" (P138).
# A split by docs/deploying.md leaves the old count in the nodes' files, and the new one in the deployment's directory. With such a file
# `restore --config` names no shards, `deploy prepare` writes the new count, and no table can be read.
# CONTROL=1 repeats `deploy prepare` after the split, which no page asks for.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
more='"127.0.0.7" = ["pageserver-3", "pageserver-4"]'
found; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
layout "" "$more" && start pageserver-3 pageserver-4 && tm reshard 2 >/dev/null 2>&1 || exit 2
[ -z "${CONTROL:-}" ] || layout "" "$more" || exit 2
also_stop; rm -rf "$DIR"/data/*/*; cp -aT "$DIR/backup" "$DIR/data/bucket"
start store-1 safekeeper-{1,2,3}; end=$((SECONDS + 30))
until tm restore --config "$DIR/etc/gateway-1.toml" >/dev/null 2>"$DIR/said"; do [ $SECONDS -lt $end ] || { cat "$DIR/said"; exit 2; }; sleep 1; done
told=$(grep -oE '(epoch|shards) = [0-9]+' "$DIR/said"); echo "restore says to set: ${told//$'\n'/, }"
also_stop; layout "$told" "$more" || exit 2
start $NODES; end=$((SECONDS + 40))
until got=$(timeout 10 psql -XAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done
[ "$got" = 1000 ] || { bad "the table should have 1000 rows: ${got:-no answer}"; problems; }
exit $FAILED

#!/bin/bash
# Bug: B190
# State: mended
# CI: no
# A deployment loses its bucket, and a backup takes its place. If most safekeepers were replaced since the backup, `restore --config`
# takes the newest file for an old one, and refuses. Control: the backup from after the change.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
restore() { tm restore --config "$DIR/etc/safekeeper-6.toml" "$@" >/dev/null 2>"$DIR/err"; }
replace() { start "$2"; sleep 2; tm safekeepers replace "$1" --with "$2=127.0.0.7:$3" --config "$DIR/etc/$2.toml" >/dev/null 2>&1 || exit 2; }
found; layout "" '"127.0.0.7" = ["safekeeper-4", "safekeeper-5", "safekeeper-6"]' || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" || exit 2
replace safekeeper-1 safekeeper-4 7406; tm backup "$DIR/before" >/dev/null 2>&1 || exit 2
replace safekeeper-2 safekeeper-5 7418; replace safekeeper-3 safekeeper-6 7430; tm backup "$DIR/after" >/dev/null 2>&1 || exit 2
also_stop; sed -i 's/"safekeeper-[123]", //' "$DIR/layout.toml"; tm deploy prepare "$DIR/layout.toml" >/dev/null 2>&1 || exit 2
cp "$DIR"/c/machines/*/*.toml "$DIR/etc"
lose_all() { also_stop; rm -rf "$DIR"/data/*/*; cp -aT "$DIR/$1" "$DIR/data/bucket"; start store-1 safekeeper-{4,5,6}; sleep 2; }
lose_all after; restore || { cat "$DIR/err"; exit 2; }
lose_all before; restore || restore --destroyed safekeeper-2,safekeeper-3 || bad "$(tail -1 "$DIR/err")"
exit $FAILED

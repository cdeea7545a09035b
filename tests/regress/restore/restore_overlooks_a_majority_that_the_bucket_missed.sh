#!/bin/bash
# Bug: L31
# State: mended
# Two safekeepers are replaced, and the bucket's list misses it, as if the store had been away. The new two are silent, and have their disks.
# `restore --config` with a file that names them must not go on because the old two are destroyed. Control: the list is up to date.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0
tm checkpoint >/dev/null 2>&1 || exit 2
until cp "$DIR/c/bucket/safekeepers" "$DIR/list" 2>/dev/null; do sleep 0.1; done
for n in 2 3; do tm safekeepers replace safekeeper-$n >/dev/null 2>&1 || exit 2; done
tm down --now 2>/dev/null && tm node start store-1 2>/dev/null || exit 2
restore() { "$BIN" --dir "$DIR/none" restore --dry-run --config "$DIR/c/config/store-1.toml" "$@"; }
restore 2>&1 | grep -q safekeeper-5 || exit 2
tm node stop store-1 2>/dev/null; cp "$DIR/list" "$DIR/c/bucket/safekeepers"; tm node start store-1 2>/dev/null
! restore --destroyed safekeeper-2,safekeeper-3 || bad "safekeeper-4 and safekeeper-5 are a majority, and may come back"
restore --destroyed safekeeper-2,safekeeper-3,safekeeper-4,safekeeper-5 || bad "the operator's word does not help"
exit $FAILED

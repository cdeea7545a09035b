#!/usr/bin/env bash
# Bug: L1
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: `restore --config` takes "any node's configuration", "refuses if most of them are up", and first saves what a
# safekeeper that is left knows; after `safekeepers replace`, "no other node needs a restart or a new file". But it asks only
# the safekeepers in the file, not the roster. With a file from before a replacement it restores over a cluster that has its
# majority and is taking commits: those of the last seconds are given up, and all nodes exit.
up
cp "$DIR/c/config/query-1.toml" "$DIR/node.toml"
q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
for old in safekeeper-2 safekeeper-3; do tm safekeepers replace $old >/dev/null 2>&1 || exit 2; done
cmp -s "$DIR/c/config/query-1.toml" "$DIR/node.toml" && echo "The running query node's file is that same file."
tm node stop safekeeper-1 2>/dev/null; tm safekeepers list
tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (1)" || exit 2
acknowledged=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); echo "A majority has acknowledged $acknowledged."
if reached=$("$BIN" restore --config "$DIR/node.toml"); then
    bad "it restored, though two of the three safekeepers were up"
    number() { echo $(((16#${1%/*} << 32) + 16#${1#*/})); }
    [ "$(number "$reached")" -ge "$(number "$acknowledged")" ] || bad "to $reached, which is before the acknowledged $acknowledged"
    sleep 8; echo "Nodes that still run: $(st "[k for k, x in n.items() if x['pids']]")"
fi
exit $FAILED

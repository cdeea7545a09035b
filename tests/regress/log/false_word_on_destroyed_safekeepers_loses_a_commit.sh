#!/bin/bash
# Bug: L31
# State: open
# L31 rest. A commit is only on the safekeepers, which are silent. The operator says that they are destroyed, and they are not. Control: without that word, `restore` refuses.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"; . "$(dirname "$0")/../lib/going_back.inc"
begin; crash store-1; ask "INSERT INTO t VALUES ('b')" && tm down --now 2>/dev/null || exit 2
mv "$DIR/c/nodes" "$DIR/elsewhere"; mkdir "$DIR/c/nodes"; tm node start store-1 2>/dev/null || exit 2
restore() { "$BIN" --dir "$DIR/none" restore --config "$DIR/c/config/store-1.toml" "$@"; }
restore --dry-run && exit 2
restore --destroyed safekeeper-1,safekeeper-2,safekeeper-3 2>"$DIR/said" || { cat "$DIR/said"; exit 2; }
tm down --now 2>/dev/null; rm -r "$DIR/c/nodes"; mv "$DIR/elsewhere" "$DIR/c/nodes"
sed -i "s/^epoch = 0/$(grep -oE 'epoch = [0-9]+' "$DIR/said")/" "$DIR"/c/config/*.toml "$DIR/c/cluster.toml"; launch store-1 safekeeper-{1,2,3} "${REST[@]}"
expect_b 60
exit $FAILED

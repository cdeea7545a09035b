#!/bin/bash
# Bug: L72
# State: mended
# `safekeepers replace --with` moves a cluster's last safekeeper out of its directory. After `down`, `up` says that the disks are lost,
# and `restore` that nothing is. Control: the same after a plain `replace`.
. "$(dirname "$0")/../lib.sh"
up --safekeepers 1
tm safekeepers replace safekeeper-1 >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
up; AT=$((${PORT:-7400} + 70)); mkdir "$DIR/new"
sed -e "0,/^name = .*/s,,name = 'safekeeper-3'," -e "0,/^dir = .*/s,,dir = '$DIR/new'," "$DIR"/c/*/safekeeper-2.toml >"$DIR/new.toml"
printf '%s\n' '[[cluster.members]]' "name = 'safekeeper-3'" "role = 'safekeeper'" "address = '127.0.0.1:$AT'" "admin_address = '127.0.0.1:$((AT + 1))'" >>"$DIR/new.toml"
"$BIN" safekeeper --config "$DIR/new.toml" >"$DIR/new.log" 2>&1 & NEW=$!; disown
also_stop() { kill -KILL "$NEW"; }
for _ in {1..100}; do (: <"/dev/tcp/127.0.0.1/$AT") 2>/dev/null && break; sleep 0.1; done
tm safekeepers replace safekeeper-2 --with "safekeeper-3=127.0.0.1:$AT" >/dev/null 2>&1 && q "$OLTP" -c "CREATE TABLE t (a int)" || exit 2
tm down
tm up --detach >/dev/null || { bad "the cluster does not start, though its safekeeper is up"; tm restore; }
exit $FAILED

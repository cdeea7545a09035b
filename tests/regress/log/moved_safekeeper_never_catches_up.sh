#!/bin/bash
# Bug: B755
# State: mended
# Promised (docs/deploying.md): a safekeeper on another machine gets a name that the cluster has never had.
# What happened: "deploy prepare" took a member's name at a new address. That node stayed at 0/0, and "deploy restart" stood still.
# The control: a new name is taken, and an idle spare may move.
. "$(dirname "$0")/../lib.sh"
# shellcheck source=../lib/machines.bash
. "$HERE/lib/machines.bash"
REST=("2:gateway-1,primary-1,store-1,pageserver-1" 4:safekeeper-2 5:safekeeper-3)
TOP="spares = {'127.0.0.6' = ['safekeeper-4']}"
found "${REST[@]}" 3:safekeeper-1
SIGNAL=-KILL stop safekeeper-1@3
if prepare "${REST[@]}" 8:safekeeper-1; then bad "the move is taken"; else grep -q "a new name" "$DIR/prepare.err" || exit 2; fi
TOP="spares = {'127.0.0.7' = ['safekeeper-4']}" prepare "${REST[@]}" 8:safekeeper-5 || exit 2
exit $FAILED

#!/bin/bash
# Bug: L701
# State: mended
# Promised: a node writes only to the directory that it began in. What happened: a volume was mounted over a running node's directory, or that was
# emptied, and the node went on with some files in each. The store went on in a copy of its bucket. The control: each node runs until its turn.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
MOUNTED=(); also_stop() { umount -l "${MOUNTED[@]}"; }
cover() { mount -t tmpfs -o size=64M,mode=755 tmpfs "$1" || exit 2; MOUNTED+=("$1"); }
state() { st "n['$1']['state']"; }
# ends NODE COMMAND...: what the command does to its directory ends it, and it says why.
ends() { local node=$1; [ "$(state "$node")" != down ] && "${@:2}" || exit 2
    eventually "$node ends after ${2##*/}" down state "$node"; [ "$FAILED" = 0 ] || exit 1
    # One that holds a cache may miss a file first.
    [[ $node != s* ]] || eventually "$node says why" yes sh -c "grep -q 'a volume has been mounted over it' '$DIR/c/logs/$node.log' && echo yes"; }
uncover() { umount -l "${MOUNTED[-1]}" && unset 'MOUNTED[-1]' || exit 2; }
again() { WAIT=120 start "$1"; eventually "all is well again" yes sh -c "'$BIN' status --dir '$DIR/c' | grep -q 'All is well' && echo yes"; }
# It notices at a request, which the uploader makes within seconds.
copy_bucket() { mount --bind "$DIR/copy" "$DIR/c/bucket" && MOUNTED+=("$DIR/c/bucket"); }
small_up --primaries 1 --replicas 1
must "CREATE TABLE t AS SELECT 1 n"; tm checkpoint >/dev/null 2>&1 || exit 2
cp -a "$DIR/c/bucket" "$DIR/copy" 2>/dev/null
for node in safekeeper-1 pageserver-1 query-1 primary-1; do
    ends "$node" cover "$DIR/c/nodes/$node"
    [ "$node" != safekeeper-1 ] || expect "nothing is written to the volume" "" ls -A "$DIR/c/nodes/$node"
    uncover; again "$node"
done
ends safekeeper-2 rm "$DIR"/c/nodes/safekeeper-2/{lock,control,progress}; again safekeeper-2
before=$(find "$DIR/copy" -type f -printf '%p %T@\n' | sort)
ends store-1 copy_bucket
expect "nothing is written to the copy" "$before" sh -c "find '$DIR/copy' -type f -printf '%p %T@\n' | sort"
uncover; again store-1
expect "the row is there" 1 ask_within 120 "TABLE t"
exit "$FAILED"

#!/bin/bash
# Bug: L89
# State: mended
# L89. Promised: a commit is never lost while most safekeepers survive (P1), and "Run an interrupted restore again" (docs/restore.md; P73).
# A `restore --config` stalls on its way to the store, so the operator runs it again from another machine. That one ends, the cluster goes on,
# and commits. Then the first one's request gets through. Its conditional write fails, so it looks again, and restores the *new* epoch, with
# no count of the safekeepers, no fence and none of their log. Every node stops, and the commits that the bucket lacked are given up.
# CONTROL=1 kills the first command before its request gets through.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
. "$HERE/lib/stalling.inc" manifest
go_on_as_told() { local told; told=$(grep -oE '(epoch|shards) = [0-9]+' "$1") || exit 2
    also_stop; layout "$told" || exit 2; start $NODES; soon q "$OLTP" -c ""; }
[ -z "${CONTROL:-}" ] || kill -9 $FIRST
touch "$DIR/healed"
if wait $FIRST; then
    tail -n 3 "$DIR/first"
    if [ "$(grep -oE 'epoch = [0-9]+' "$DIR/first")" != "$(grep -oE 'epoch = [0-9]+' "$DIR/second")" ]; then
        bad "the first restore has ended the epoch that the second began, though all its safekeepers were up"; go_on_as_told "$DIR/first"
    fi
else tail -n 1 "$DIR/first"; fi
got=$(q "$OLTP" -c "SELECT string_agg(note, ' ' ORDER BY note) FROM t")
[ "$got" = "acknowledged before" ] || bad "an acknowledged commit is lost: the table has '$got'"
exit $FAILED

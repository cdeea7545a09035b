#!/bin/bash
# Bug: B223
# State: mended
# CI: no
# Promised: stock PostgreSQL can recover from the archived log. If the first upload comes before the first election, the genesis's log is a
# run of its own. It ends at the oldest position, and a sweep deletes it, though nothing has expired. Control: it is there before the sweep.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
layout || exit 2
for it in $NODES; do [[ $it = primary-* ]] || start "$it"; done
(until tm deploy found; do sleep 0.5; done) >/dev/null 2>&1 & founding=$!
first() { compgen -G "$DIR/data/bucket/log/*000000-*-0.v1.zst"; }
end=$((SECONDS + 120)); until first; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done
start primary-1 primary-2; wait $founding
q "$(st "s['oltp_url']")" -c "CREATE TABLE t AS SELECT 1" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
first || bad "the beginning of the first segment is gone"
exit $FAILED

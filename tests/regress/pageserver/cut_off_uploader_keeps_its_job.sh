#!/bin/bash
# Bug: B161
# State: mended
# CI: no
# docs/runbook.md: "one slow replica delays nobody", and the other "takes over the uploads". P154: the bucket is 10 to 40 s behind, and a cut comes every 10 to 60 s.
# An uploader that has lost the safekeepers (FROM=safekeeper) or the store (FROM=store) still tells its peer that it is up. So the peer, which is well, does not take over:
# nothing reaches the bucket, no cut is made, and `checkpoint` waits. The control cuts the uploader off from every node, and the peer takes over in seconds.
# It changes the firewall, so it runs only in a network namespace of its own, as `run` gives it.
# Cases: FROM=safekeeper, FROM=store
. "$(dirname "$0")/../lib.sh"
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
try() { # Cuts the uploader off, commits, and gives the status of `checkpoint`.
    nft flush ruleset; up
    for i in 1 2; do { tm node stop pageserver-$i && setpriv --regid 6100$i --clear-groups "$BIN" node start pageserver-$i --dir "$DIR/c"; } >/dev/null 2>&1 || exit 2; done
    q "$OLTP" -c "CREATE TABLE t (id int)" && tm checkpoint >/dev/null 2>&1 || exit 2
    local i ports began status
    for i in 1 2; do pgrep -P "$(st "n['pageserver-$i']['pids'][0]")" -f publisher >/dev/null && break; done
    ports=$(st "','.join(x['address'].split(':')[1] for x in n.values() if '$1' in (x['role'], 'all'))")
    nft "table ip cut { chain out { type filter hook output priority 0; meta skgid 6100$i tcp dport { $ports } drop; }; }" || exit 2
    [ "$1" != all ] || nft add rule ip cut out meta skgid 6100$i drop
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 100000)" && [ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 100000 ] || exit 2
    began=$SECONDS; timeout "${WAIT:-70}" "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; status=$?
    echo "pageserver-$i is cut off from $1: checkpoint ended with $status after $((SECONDS - began)) s. $(st "'The bucket lags by', s['archived_lag'], [p['what'] for p in s['problems']]")"
    tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; return $status
}
try all || exit 2
try "${FROM:-safekeeper}" || bad "the replica that is well has not taken over the uploads"
exit $FAILED

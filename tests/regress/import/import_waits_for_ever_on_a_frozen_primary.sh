#!/usr/bin/env bash
# Bug: C49
# State: mended
# CI: no
# Promised: `import` brings the database in whole, or leaves none, and a frozen primary is replaced (P97, P204).
# If the leading primary freezes during the copy, the cluster fails over in seconds, but `import` waits on the old one without
# a word or an end. Meanwhile it holds a snapshot and a lock on every table of the source, so no vacuum or TRUNCATE works there.
# The first copy of --follow, which holds the source's WAL too, and `cutover` wait in the same way. Failing or finishing would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
tree() { local p; for p; do echo $p; tree $(pgrep -P $p); done; }
# Sends the signal to all of the leader's processes as the rows are copied. Succeeds if the import then ends in time.
attempt() { local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" &&
        q $SOURCE/$db -c "CREATE TABLE booking AS SELECT g AS id, md5(g::text) FROM generate_series(1, 1500000) g; ALTER TABLE booking REPLICA IDENTITY FULL" || exit 2
    read -r LEADER pid <<<"$(st "*[k + ' ' + str(x['pids'][0]) for k, x in n.items() if x['state'] == 'leading']")"
    "$BIN" import ${HOW:-} $SOURCE/$db --dir "$DIR/c" >"$DIR/told" 2>&1 & FOLLOWER=$!
    until [ -n "$(q "$OLTP" -c "SELECT 1 FROM pg_stat_progress_copy")" ]; do kill -0 $FOLLOWER || exit 2; done
    FROZEN=$(tree $pid); kill -$2 $FROZEN; local began=$SECONDS
    until PGCONNECT_TIMEOUT=3 timeout 5 psql -Xq "$OLTP" -c "CREATE TABLE IF NOT EXISTS after_$db ()" 2>/dev/null; do ((SECONDS - began < 60)) || exit 2; done
    echo "$db: the new primary takes writes after $((SECONDS - began)) s"
    while kill -0 $FOLLOWER 2>/dev/null; do ((SECONDS - began < ${WAIT:-90})) || return 1; sleep 1; done
    echo "$db: import ended after $((SECONDS - began)) s: $(tail -n 1 "$DIR/told" | cut -c 1-150)"; }
attempt control KILL || exit 2
tm node start $LEADER >/dev/null 2>&1 || exit 2
attempt shop STOP || bad "${WAIT:-90} s after the freeze, import still waits, at \"$(tail -n 1 "$DIR/told")\"" \
    "At the source, a TRUNCATE gets: $(q $SOURCE/shop -c "SET lock_timeout = '2s'" -c "TRUNCATE booking" 2>&1)"
kill -KILL $FROZEN 2>/dev/null
exit $FAILED

#!/bin/bash
# Bug: W117
# State: mended
# Promised: one safekeeper's disk may "lose writes that it had confirmed", and a stale primary's writes never become visible.
# safekeeper-1 alone has a dead primary's last commit, and cuts it off for the next term. Its disk then loses what was written in place
# (the segment and "progress") and keeps the new "control". It takes the dead records for the new term's, and serves them as committed.
# Control: the disk loses "control" too.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2046
stop() { for node in "$@"; do kill -9 $(st "*n['$node']['pids']") 2>/dev/null; done; sleep 0.3; }
start() { for node in "$@"; do timeout 15 "$BIN" node start "$node" --dir "$DIR/c" >/dev/null 2>&1; done; }
ask() { timeout 20 psql -XqAt -v ON_ERROR_STOP=1 "$@" 2>&1; }
NOTES="SELECT note FROM t GROUP BY 1 ORDER BY 1"

# Takes the files that go back. Prints what is wrong.
trial() {
    up; local disk; disk=$(st "n['safekeeper-1']['dir']")
    q "$OLTP" -c "CREATE TABLE t (note text)" -c "INSERT INTO t VALUES ('first')" || exit 2
    # shellcheck disable=SC2046
    { sleep 1; stop pageserver-2 $(st "*[k for k, x in n.items() if x['state'] == 'waiting']"); }
    q "$OLTP" -c "\! kill -9 $(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")" \
        -c "BEGIN; INSERT INTO t VALUES ('stale'); COMMIT; CREATE TABLE more AS SELECT generate_series(1, 20000)" >/dev/null 2>&1 && exit 2
    stop primary-1 primary-2 safekeeper-1
    cp -a "$disk" "$DIR/before"

    start safekeeper-2 safekeeper-3 primary-1 primary-2
    X=$(ask "$OLTP" -c "INSERT INTO t VALUES ('second')" -c "SELECT pg_current_wal_lsn()") || exit 2
    ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 100)" >&2 || exit 2
    start safekeeper-1; sleep 2; stop safekeeper-1
    for file in "$@"; do rm -r "${disk:?}/$file"; cp -a "$DIR/before/$file" "$disk/"; done
    start safekeeper-1; sleep 2
    # shellcheck disable=SC2046
    got=$(echo $(ask "$OLAP" -c "$NOTES")); [ "$got" = "first second" ] || echo "with two sound safekeepers and a primary, latest gives: $got"

    # A reader begins with any safekeeper. This short pause makes it the first.
    sound=$(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")
    kill -STOP $sound; start pageserver-2 & sleep 0.8; kill -CONT $sound; wait $!; sleep 2
    stop pageserver-1
    "$BIN" rows-at "$X" --dir "$DIR/c" >"$DIR/url" 2>/dev/null & local rows=$!
    for _ in {1..100}; do [ -s "$DIR/url" ] && break; sleep 0.2; done
    # shellcheck disable=SC2046
    got=$([ -s "$DIR/url" ] && echo $(ask "$(head -1 "$DIR/url")" -c "$NOTES")); kill $rows
    [ "$got" = "first second" ] || echo "the commits up to $X are 'first second', and rows-at gives: $got"
    tm down --now >/dev/null 2>&1; rm -rf "$DIR/c" "$DIR/before" "$DIR/url"
}
wrong=$(trial wal progress control) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial wal progress) || exit 2
[ -z "$wrong" ] || bad "$wrong"
exit $FAILED

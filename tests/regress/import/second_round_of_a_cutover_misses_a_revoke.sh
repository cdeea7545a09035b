#!/bin/bash
# Bug: L706
# State: mended
# Promised: when `cutover` says that the copy equals its source, it has what the source committed before writers were let in (P124, L706).
# What happens: a grant at the source makes `cutover` compare again, and that round's last look goes by the dump alone. A REVOKE that no dump has,
# made while it waits for a reader, is left behind, and the command exits 0. The control: the same REVOKE in the first round.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/moving.sh"
stock "${PG:-15}"; up --postgres "${PG:-15}"
until_true() { for _ in {1..600}; do [ "$(q "$COPY" -c "$1")" = t ] && return; sleep 0.1; done; exit 2; }
lock() { until_true "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'event'::regclass AND $1"; }
reader() { PGAPPNAME=$1 q "$COPY" -c "BEGIN; LOCK event IN ACCESS SHARE MODE; SELECT pg_sleep(100)" >/dev/null 2>&1 & }
cancel() { q "$COPY" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = '$1'" >/dev/null; }
try() { local cutover; COPY=${OLTP%/*}/$1
    q "$SOURCE/postgres" -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE event (id int PRIMARY KEY)" && follow "$1" || exit 2
    kill $FOLLOWER; wait $FOLLOWER; reader last; lock granted
    if [ "$1" = second ]; then reader first; until_true "SELECT count(*) = 2 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"; cancel last; fi
    tm cutover "$SOURCE/$1" >"$DIR/log" 2>&1 & cutover=$!
    if [ "$1" = second ]; then
        lock "NOT granted"; q "$SOURCE/$1" -c "GRANT SELECT ON information_schema.sql_parts TO PUBLIC"; reader last; lock "NOT granted AND mode = 'AccessShareLock'"; cancel first
        until grep -q 'compared again' "$DIR/log"; do kill -0 $cutover || exit 2; sleep 0.1; done; fi
    lock "NOT granted AND mode = 'AccessExclusiveLock'"
    q "$SOURCE/$1" -c "REVOKE USAGE ON LANGUAGE sql FROM PUBLIC" || exit 2; cancel last
    ! wait $cutover || [ "$(q "$COPY" -c "SELECT has_language_privilege('public', 'sql', 'USAGE')")" = f ]; }
try control || exit 2
try second || bad "every role may still use the language in the copy: $(grep equals "$DIR/log")"
exit $FAILED

#!/bin/bash
# Bug: L706
# State: mended
# Promised: the copy can be read while it follows, and `cutover` holds its locks for "as long as a dump of the schema" takes (LIMITS.md).
# What happens: the last look at the source has no bound, and is made with every table of the copy locked. If a session at the source has begun to
# replace a view and stays open, pg_dump waits for it, and so do all readers of the copy. 6473b158 held no lock meanwhile.
# The control: a reader while the cutover waits for the same session in its first look.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/moving.sh"
stock "${PG:-15}"; up --postgres "${PG:-15}"
until_true() { for _ in {1..600}; do [ "$(q "$1" -c "$2")" = t ] && return; sleep 0.1; done; exit 2; }
cancel() { q "$1" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null; }
hold() { q "$1" -c "BEGIN; $2; SELECT pg_sleep(200)" >/dev/null 2>&1 & until_true "$1" "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"; }
try() { local cutover copy=${OLTP%/*}/$1 view="CREATE OR REPLACE VIEW recent AS TABLE event" code
    q "$SOURCE/postgres" -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE event (id int PRIMARY KEY); $view" && follow "$1" || exit 2
    kill $FOLLOWER; wait $FOLLOWER
    if [ "$1" = late ]; then hold "$copy" "TABLE event"; else hold "$SOURCE/$1" "$view"; fi
    tm cutover "$SOURCE/$1" >"$DIR/log" 2>&1 & cutover=$!
    if [ "$1" = late ]; then until_true "$copy" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"; hold "$SOURCE/$1" "$view"; cancel "$copy"; fi
    sleep 5; q "$copy" -c "SET lock_timeout = '70s'" -c "TABLE event"; code=$?
    cancel "$SOURCE/$1"; wait $cutover; return $code; }
try control || exit 2
try late || bad "a reader of the copy has waited for 70 s"
exit $FAILED

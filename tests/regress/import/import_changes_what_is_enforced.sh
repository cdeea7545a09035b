#!/bin/bash
# Bug: W167
# State: mended
# Promised: the copy equals its source, and an unusual schema is refused with the reason (docs/migrating.md).
# No dump has a unique index that a cancelled CONCURRENTLY left enforcing, a foreign key's disabled triggers, or a domain's dropped default.
# So the same write stores other rows in the copy, and `import` says nothing. The control has a plain foreign key. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
database() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "$2" || exit 2; }
await() { until [ "$(q "$SOURCE/postgres" -c "SELECT EXISTS (SELECT FROM $1)")" = t ]; do sleep 0.1; done; }
cancel() { q "$SOURCE/postgres" -c "SELECT pg_cancel_backend(pid) FROM $1" >/dev/null; wait "$2"; }
same() { local there here; tm import "$SOURCE/$1" >"$DIR/said" 2>&1 || { tail -n 1 "$DIR/said"; [ "$1" != control ]; return; }
    there=$(q "$SOURCE/$1" -c "$2; SELECT count(i) FROM t") && here=$(q "${OLTP%/*}/$1" -c "$2; SELECT count(i) FROM t") || exit 2
    echo "$1: $there at the source, $here in the copy"; [ "$there" = "$here" ]; }
keys="CREATE TABLE p (i int PRIMARY KEY); CREATE TABLE t (i int REFERENCES p ON DELETE CASCADE); INSERT INTO p VALUES (1); INSERT INTO t VALUES (1)"
database control "$keys"; same control "DELETE FROM p" || exit 2
database disabled "$keys; ALTER TABLE p DISABLE TRIGGER ALL"; same disabled "DELETE FROM p" || bad "a disabled foreign key cascades again"
database domains "CREATE DOMAIN d AS int DEFAULT 1; CREATE DOMAIN e AS d; ALTER DOMAIN e DROP DEFAULT; CREATE TABLE t (i e)"
same domains "INSERT INTO t DEFAULT VALUES" || bad "a domain has its dropped default again"
database invalid "CREATE TABLE t AS SELECT 1 AS i"
sleeper="pg_stat_activity WHERE wait_event = 'PgSleep'" builder="pg_stat_progress_create_index WHERE phase = 'waiting for old snapshots'"
q "$SOURCE/invalid" -c "SELECT pg_sleep(100)" 2>/dev/null & reader=$!; await "$sleeper"
q "$SOURCE/invalid" -c "CREATE UNIQUE INDEX CONCURRENTLY ON t (i)" 2>/dev/null & build=$!; await "$builder"
cancel "$builder" $build; cancel "$sleeper" $reader
same invalid "INSERT INTO t VALUES (1) ON CONFLICT DO NOTHING" || bad "the copy takes a duplicate that the source refuses"
exit $FAILED

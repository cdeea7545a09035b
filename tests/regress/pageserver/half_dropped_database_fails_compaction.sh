#!/bin/bash
# Bug: S26
# State: mended
# Promised: no image should differ from the lake, and `checkpoint --compact` works on a sound cluster.
# A DROP DATABASE is cancelled, which leaves an invalid database, as in PostgreSQL. Vacuum then freezes all the others.
# `checkpoint --compact` fails, and the status reports "a tuple names a transaction that vacuum should have frozen".
# The checkpointer is paused for a moment, which stands for a checkpoint with much to write.
# Control: the same steps with a DROP DATABASE that is not cancelled. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}"
at() { echo "${OLTP%/*}/$1"; }
make() { q "$OLTP" -c "CREATE DATABASE $1" && q "$(at $1)" -c "CREATE TABLE booking AS SELECT generate_series(1, 1000) AS id" && tm checkpoint >/dev/null 2>&1 || exit 2; }
# As autovacuum does in time.
freeze() { q "$OLTP" -c "ALTER DATABASE template0 ALLOW_CONNECTIONS true" || exit 2
    for database in template0 template1 postgres; do q "$(at $database)" -c "VACUUM FREEZE" || exit 2; done
    q "$OLTP" -c CHECKPOINT -c "CREATE TABLE after_$1 AS SELECT 1 AS id" || exit 2; }

make control; q "$OLTP" -c "DROP DATABASE control" || exit 2
freeze control; tm checkpoint --compact >/dev/null 2>&1 && [ -z "$(problems)" ] || { echo "the control failed"; exit 2; }

make shop
CHECKPOINTER=$(q "$OLTP" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'") || exit 2
kill -STOP "$CHECKPOINTER"; q "$OLTP" -c "SET statement_timeout = 2000" -c "DROP DATABASE shop" 2>/dev/null; kill -CONT "$CHECKPOINTER"
[ "$(q "$OLTP" -c "SELECT datconnlimit FROM pg_database WHERE datname = 'shop'")" = -2 ] || exit 2
freeze shop
said=$(tm checkpoint --compact 2>&1) || bad "checkpoint --compact: $(tail -1 <<<"$said")"
! problems | grep -q 'should have frozen' || bad "the status: $(problems)"
exit $FAILED

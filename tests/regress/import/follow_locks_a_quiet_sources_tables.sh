#!/usr/bin/env bash
# Bug: B153
# State: mended
# Promised: `import --follow` does not make the source's transactions fail.
# Every 10 s it locked all tables for a dump of the schema, though nothing had changed. A NOWAIT of the source's failed on that.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE DATABASE shop" -c "ALTER SYSTEM SET log_statement = 'all'" -c "SELECT pg_reload_conf()" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY, note text)" && follow shop || exit 2
logged() { grep -c "$1" "$DIR/pg/log"; }
DUMP='LOCK TABLE public.t IN ACCESS SHARE'; LOOK='sum(hashtext(concat(xmin))) FROM pg_proc WHERE true$'
# The first copy has two dumps, and following begins with one.
until [ "$(logged "$DUMP")" -gt 3 ] || [ "$(logged "$LOOK")" -ge 3 ]; do
    kill -0 "$FOLLOWER" && q "$SOURCE/shop" -c "DELETE FROM t; INSERT INTO t VALUES (1); ANALYZE t" || exit 2; sleep 1; done
[ "$(logged "$DUMP")" = 3 ] || bad "the source's tables were locked $(logged "$DUMP") times"
exit $FAILED

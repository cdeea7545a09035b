#!/bin/bash
# Bug: S13
# State: mended
. "$(dirname "$0")/../lib.sh"; up
# `import` looks at the source's indexes once, and plans a query on each table later. An ordinary role makes one in between, whose
# function the planner calls as the superuser. The import is held at its first table for as long as the cluster has the role `brake`.
PGBIN=/usr/lib/postgresql/15/bin; SOURCE_PORT=$((${PORT:-7400} + 99)); mkdir "$DIR/source"
as_owner() { if [ "$(id -u)" = 0 ]; then (cd /; runuser -u postgres -- "$@"); else "$@"; fi; }
[ "$(id -u)" = 0 ] && chown postgres "$DIR/source"
as_owner $PGBIN/initdb -N -D "$DIR/source" -U postgres -A trust -E UTF8 >/dev/null || exit 2
as_owner $PGBIN/pg_ctl -D "$DIR/source" -l "$DIR/source/log" -o "-p $SOURCE_PORT -k '' -h 127.0.0.1" -w start >/dev/null || exit 2
trap 'as_owner $PGBIN/pg_ctl -D "$DIR/source" -m immediate stop >/dev/null; tm down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
at() { echo "postgresql://$1@127.0.0.1:$SOURCE_PORT/$2"; }
q "$(at postgres postgres)" -c "CREATE ROLE u LOGIN" -c "CREATE DATABASE shop OWNER u" || exit 2
q "$(at u shop)" <<'SQL' || exit 2
CREATE FUNCTION halt() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
    WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'brake') LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN true; END $$;
CREATE TABLE first (n int CHECK (halt())); INSERT INTO first VALUES (1);
CREATE MATERIALIZED VIEW second AS SELECT 1 AS n WHERE false;
CREATE FUNCTION trap() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
    IF has_table_privilege('pg_authid', 'SELECT') THEN RAISE LOG 'it runs as the %', 'superuser'; END IF; RETURN 1; END $$;
SQL
q "$OLTP" -c "CREATE ROLE brake" || exit 2
tm import --jobs=1 "$(at postgres shop)" >"$DIR/out" 2>&1 &
until [ "$(q "$OLTP" -c "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")" = 1 ]; do kill -0 $! || exit 2; sleep 0.1; done
q "$(at u shop)" -c "CREATE INDEX ON second ((n + trap()))" && q "$OLTP" -c "DROP ROLE brake" || exit 2
wait; tail -n 1 "$DIR/out"
grep -q "it runs as the superuser" "$DIR/source/log" && bad "u's function has run as the source's superuser"
exit $FAILED

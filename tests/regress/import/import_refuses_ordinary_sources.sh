#!/bin/bash
# Bug: B54
# State: open
. "$(dirname "$0")/../lib.sh"; up
# Since the fixes of S13 and S1, `import` refuses an application's materialized view if it reads from a standby, or as a role that may
# only read. It did so beside an event trigger too, and refused a superuser's table whose check looks a value up. a6a0212 took them all.
PGBIN=/usr/lib/postgresql/15/bin; PRIMARY=$((${PORT:-7400} + 99)); STANDBY=$((PRIMARY - 1)); mkdir -m 700 "$DIR"/{$PRIMARY,$STANDBY}
as_owner() { if [ "$(id -u)" = 0 ]; then (cd /; runuser -u postgres -- "$@"); else "$@"; fi; }
[ "$(id -u)" = 0 ] && chown postgres "$DIR"/{$PRIMARY,$STANDBY}
start() { as_owner $PGBIN/pg_ctl -D "$DIR/$1" -l "$DIR/$1/log" -o "-p $1 -k '' -h 127.0.0.1" -w start >/dev/null || exit 2; }
stop() { as_owner $PGBIN/pg_ctl -D "$DIR/$1" -m immediate stop >/dev/null 2>&1; }
trap 'stop $STANDBY; stop $PRIMARY; tm down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
as_owner $PGBIN/initdb -N -D "$DIR/$PRIMARY" -U postgres -A trust -E UTF8 >/dev/null || exit 2; start $PRIMARY
at() { echo "postgresql://$1@127.0.0.1:${3:-$PRIMARY}/$2"; }
q "$(at postgres postgres)" <<'SQL' || exit 2
CREATE ROLE app LOGIN; CREATE ROLE admin; CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;
CREATE DATABASE shop OWNER app; CREATE DATABASE hosted OWNER admin; CREATE DATABASE zones;
\connect shop
SET ROLE app; CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n;
\connect hosted
GRANT CREATE ON SCHEMA public TO app;
CREATE FUNCTION tell() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN NOTIFY schema; END';
CREATE EVENT TRIGGER tell ON ddl_command_end EXECUTE FUNCTION tell();
SET ROLE app; CREATE MATERIALIZED VIEW totals AS SELECT 1 AS n;
\connect zones
CREATE FUNCTION is_zone(text) RETURNS bool STABLE LANGUAGE sql AS 'SELECT $1 IN (SELECT name FROM pg_timezone_names)';
CREATE TABLE place (zone text CHECK (is_zone(zone))); INSERT INTO place VALUES ('UTC');
SQL
as_owner $PGBIN/pg_basebackup -N -c fast -R -D "$DIR/$STANDBY" -d "$(at postgres postgres)" || exit 2; start $STANDBY
takes() { tm import "$(at "$@")" >"$DIR/out" 2>&1 && q "$OLTP" -c "DROP DATABASE $2 WITH (FORCE)"; }
takes postgres shop || exit 2
takes postgres shop $STANDBY || bad "from a standby: $(tail -n 1 "$DIR/out")"
takes reader shop || bad "as a role that may only read: $(tail -n 1 "$DIR/out")"
takes app hosted || bad "as the view's owner, beside an event trigger: $(tail -n 1 "$DIR/out")"
takes postgres zones || bad "with a check that looks a value up: $(tail -n 1 "$DIR/out")"
exit $FAILED

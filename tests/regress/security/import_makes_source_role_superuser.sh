#!/bin/bash
# Bug: S2
# State: mended
. "$(dirname "$0")/../lib.sh"; up
# `import` copies the roles as they are. It drops every LINE of pg_dumpall's script that begins like ALTER ROLE "postgres", also one
# inside a string. A role of the source with no grant at all stores two settings for itself: the first loses its closing quote, so the
# second is run as SQL by the cluster's superuser. The control imports the same source before those settings.
PGBIN=/usr/lib/postgresql/15/bin; SOURCE_PORT=$((${PORT:-7400} + 99)); mkdir "$DIR/source"
as_owner() { if [ "$(id -u)" = 0 ]; then (cd /; runuser -u postgres -- "$@"); else "$@"; fi; }
[ "$(id -u)" = 0 ] && chown postgres "$DIR/source"
as_owner $PGBIN/initdb -D "$DIR/source" -U postgres -A trust -E UTF8 >/dev/null || exit 2
as_owner $PGBIN/pg_ctl -D "$DIR/source" -l "$DIR/source/log" -o "-p $SOURCE_PORT -k '' -h 127.0.0.1" -w start >/dev/null || exit 2
trap 'as_owner $PGBIN/pg_ctl -D "$DIR/source" -m immediate stop >/dev/null; tm down >/dev/null 2>&1; rm -rf "$DIR"' EXIT
at() { echo "postgresql://$1@127.0.0.1:$SOURCE_PORT/$2"; }
q "$(at postgres postgres)" -c "CREATE ROLE u LOGIN PASSWORD 'p'" -c "CREATE DATABASE one" -c "CREATE DATABASE two" || exit 2
is_super() { q "$1" -c "SELECT rolsuper FROM pg_roles WHERE rolname = 'u'"; }

tm import "$(at postgres one)" >"$DIR/out" 2>&1 && [ "$(is_super "$OLTP")" = f ] || { cat "$DIR/out"; exit 2; }
q "$OLTP" -c "DROP ROLE u" || exit 2

q "$(at u postgres)" <<'SQL' || exit 2
SET client_min_messages = error;
ALTER ROLE u SET application_name = E'x\nALTER ROLE "postgres" ';
ALTER ROLE u SET default_tablespace = '; ALTER ROLE u SUPERUSER; --';
SQL
tm import "$(at postgres two)" >"$DIR/out" 2>&1; echo "import ended with $?: $(tail -n 1 "$DIR/out")"
echo "u is a superuser in the source: $(is_super "$(at postgres postgres)"); in the cluster: $(is_super "$OLTP")"
[ "$(is_super "$OLTP")" = t ] && bad "the source's role u has become a superuser of the cluster"
exit $FAILED

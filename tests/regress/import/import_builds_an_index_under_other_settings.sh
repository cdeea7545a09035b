#!/bin/bash
# Bug: W42
# State: mended
. "$(dirname "$0")/../lib.sh"; up
# `import` builds an index under no role's settings. If its function depends on one of the role that writes, the copy
# gives that role other rows than the source does, and the import succeeds.
PGBIN=/usr/lib/postgresql/15/bin; SOURCE=$((${PORT:-7400} + 99)); mkdir -m 700 "$DIR/source"
as_owner() { if [ "$(id -u)" = 0 ]; then (cd /; runuser -u postgres -- "$@"); else "$@"; fi; }
[ "$(id -u)" = 0 ] && chown postgres "$DIR/source"
trap 'as_owner $PGBIN/pg_ctl -D "$DIR/source" -m immediate stop >/dev/null 2>&1; tm down --now >/dev/null 2>&1; rm -rf "$DIR"' EXIT
as_owner $PGBIN/initdb -N -D "$DIR/source" -U postgres -A trust -E UTF8 >/dev/null || exit 2
as_owner $PGBIN/pg_ctl -D "$DIR/source" -l "$DIR/source/log" -o "-p $SOURCE -k '' -h 127.0.0.1" -w start >/dev/null || exit 2
at() { echo "postgresql://$1@127.0.0.1:$SOURCE/$2"; }
q "$(at postgres postgres)" <<'SQL' || exit 2
CREATE ROLE app LOGIN PASSWORD 'p'; ALTER ROLE app SET TimeZone = 'Asia/Tokyo'; CREATE DATABASE shop OWNER app;
\connect shop app
CREATE TABLE opening AS SELECT interval '1 hour' AS hour;
CREATE FUNCTION day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 - (TABLE public.opening); END';
CREATE TABLE sale (at timestamptz); INSERT INTO sale VALUES ('2020-01-02 03:00'); CREATE INDEX ON sale (day(at));
SQL
count() { q "$1" -c "SET enable_seqscan = off" -c "SELECT count(*) FROM sale WHERE day(at) = '2020-01-02'"; }
[ "$(count "$(at app shop)")" = 1 ] || exit 2
tm import "$(at postgres shop)" >"$DIR/out" 2>&1 || { grep -q 'sale_day_idx' "$DIR/out" && exit 0; cat "$DIR/out"; exit 2; }
place=${OLTP#*@}; found=$(count "postgresql://app:p@${place%%/*}/shop") || exit 2
[ "$found" = 1 ] || bad "the source's index gives 1 row, and the copy's $found"
exit $FAILED

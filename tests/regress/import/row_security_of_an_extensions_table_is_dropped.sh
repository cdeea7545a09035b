#!/bin/bash
# Bug: S39
# State: mended
# S39. Row security was enabled on an extension's table, as is often done for PostGIS's. The import exits 0, and others see all rows in the copy.
# A refusal that names the table passes. The control's extension enables it itself. It takes 18 only so that the extension need not be installed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
mkdir -p "$DIR/own/extension"; echo "default_version = '1'" >"$DIR/own/extension/places.control"
echo "CREATE TABLE place AS SELECT 1 AS n; GRANT SELECT ON place TO PUBLIC; CREATE TABLE job (n int); ALTER TABLE job ENABLE ROW LEVEL SECURITY;" >"$DIR/own/extension/places--1.sql"
chmod -R a+rX "$DIR/own"; stock 18; up --query-nodes 0 --postgres 18 --set "extension_control_path=\$system:$DIR/own"
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "SET extension_control_path = '\$system:$DIR/own'; CREATE EXTENSION places; $2" || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1; }
move control "CREATE ROLE anon" || { cat "$DIR/told"; exit 2; }
move shop "ALTER TABLE place ENABLE ROW LEVEL SECURITY" || { grep 'table public.place' "$DIR/told" && exit 0; exit 2; }
[ "$(q "${OLTP%/*}/shop" -c "SET ROLE anon; SELECT count(*) FROM place")" = 0 ] || bad "anon sees the row in the copy"
exit "$FAILED"

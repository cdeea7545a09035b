#!/usr/bin/env bash
# Bug: W100
# State: mended
# Promised: `import` fails, naming the column, if a value would differ (P206).
# The rows of an extension's table were not checked. The control's value prints exactly, beside types that have no order.
# It takes 18 only so that the extension need not be installed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
mkdir -p "$DIR/own/extension"; echo "default_version = '1'" >"$DIR/own/extension/alerts.control"
echo "CREATE TABLE alert (query tsquery); SELECT pg_extension_config_dump('alert', 'WHERE query IS NOT NULL');" >"$DIR/own/extension/alerts--1.sql"; chmod -R a+rX "$DIR/own"
stock 18; up --postgres 18 --set "extension_control_path=\$system:$DIR/own"
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "SET extension_control_path = '\$system:$DIR/own';
        CREATE EXTENSION alerts; CREATE EXTENSION ltree; CREATE EXTENSION intarray; INSERT INTO alert VALUES ('$2');
        CREATE TABLE rule AS SELECT 'a.*{1,2}.bc|d@'::lquery, 'a & !b'::ltxtquery, '1&(2|3)'::query_int" || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1; }
move control 'a & b' || { cat "$DIR/told"; exit 2; }
if move shop 'a & (b & c)'; then bad "the copy has another value, and is called equal"; else grep public.alert.query "$DIR/told" || exit 2; fi
exit $FAILED

#!/bin/bash
# Bug: S41
# State: mended
# `import` brings a database in whole or names what it cannot (P97). An extension's view was given security_invoker at the source. The import exits 0,
# and in the copy the view lends its owner's rights again. A refusal that names the view passes. Another sample of S39. Control: OPTION=off.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
mkdir -p "$DIR/own/extension"; echo "default_version = '1'" >"$DIR/own/extension/places.control"
echo "CREATE TABLE place AS SELECT 1 AS n; CREATE VIEW places AS TABLE place; GRANT SELECT ON places TO PUBLIC;" >"$DIR/own/extension/places--1.sql"
chmod -R a+rX "$DIR/own"; stock 18; up --query-nodes 0 --postgres 18 --set "extension_control_path=\$system:$DIR/own"
q "$SOURCE/postgres" -c "CREATE ROLE anon" -c "CREATE DATABASE shop" || exit 2
q "$SOURCE/shop" -c "SET extension_control_path = '\$system:$DIR/own'; CREATE EXTENSION places; ALTER VIEW places SET (security_invoker = ${OPTION:-on})" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep 'view public.places' "$DIR/told" && exit 0; exit 2; }
seen() { q -v VERBOSITY=sqlstate "$1/shop" -c "SET ROLE anon; TABLE places" 2>&1; }
there=$(seen "$SOURCE"); here=$(seen "${OLTP%/*}")
[ "$there" = "$here" ] || bad "anon gets [$there] at the source, and [$here] in the copy"
exit "$FAILED"

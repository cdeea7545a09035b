#!/usr/bin/env bash
# Bug: W142
# State: mended
# Promised: `import` fails if a definition goes by the places of a reordered heir's columns.
# It looks only for the heir's name before a list of aliases, or after a quoted constant. A view over a function that returns
# the heir's rows is printed with a list of aliases too, and so is a join's alias. ROW(...)::heir has no quote.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
same() { local db=$1 theirs ours
    q "$SOURCE/postgres" -c "CREATE DATABASE $db" && q "$SOURCE/$db" -c "
        CREATE TABLE parent (id int); CREATE TABLE heir (price int) INHERITS (parent); ALTER TABLE parent ADD cost int;
        INSERT INTO heir (id, price, cost) VALUES (1, 100, 7);
        CREATE FUNCTION heirs() RETURNS SETOF heir LANGUAGE sql AS 'SELECT * FROM heir'; CREATE VIEW v AS $2" || exit 2
    tm import "$SOURCE/$db" >"$DIR/told" 2>&1 || { grep places "$DIR/told" && return; cat "$DIR/told"; exit 2; }
    theirs=$(q "$SOURCE/$db" -c "TABLE v") && ours=$(q "${OLTP%/*}/$db" -c "TABLE v") || exit 2
    echo "$db: the source gives $theirs, and the copy $ours"; [ "$theirs" = "$ours" ]; }
same control "SELECT price FROM heir" || exit 2
same by_function "SELECT price FROM heirs()" || bad "a view over a function reads another column"
same by_row "SELECT (ROW(1, 100, 7)::heir).price" || bad "a row's fields have changed places"
same by_join "SELECT b FROM (heir CROSS JOIN (SELECT 1) one) j (a, b, c, d)" || bad "a join's alias names another column"
exit $FAILED

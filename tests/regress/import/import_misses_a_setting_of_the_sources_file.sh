#!/bin/bash
# Bug: W126
# State: mended
# W42 rest. Promised: `import` fails, naming the index, if its entries would differ (P206).
# An index's function reads an application's setting from the source's postgresql.conf. The import says nothing, and the copy's index misses the row,
# even for a session that has the setting. In the control it is stored for the database, and the import refuses.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock "app.in_file = 'x'"
count() { ask "$1" "SET $2 = 'x'" "SET enable_seqscan = off" "SELECT count(*) FROM client WHERE keyed(name) = 'xann'"; }
is_wrong() { q $SOURCE/$1 -c "CREATE TABLE client AS SELECT 'ann' AS name;
        CREATE FUNCTION keyed(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(''$2'', true) || \$1; END';
        CREATE INDEX by_key ON client (keyed(name))" && [ "$(count $SOURCE/$1 $2)" = 1 ] || exit 2
    tm import $SOURCE/$1 && [ "$(count $COPY/$1 $2)" != 1 ]; }
q $SOURCE/postgres -c "CREATE DATABASE control" -c "ALTER DATABASE control SET app.stored = 'x'" -c "CREATE DATABASE shop" || exit 2
is_wrong control app.stored && exit 2
is_wrong shop app.in_file && bad "the source finds 1 row, and the copy $(count $COPY/shop app.in_file)"
exit $FAILED

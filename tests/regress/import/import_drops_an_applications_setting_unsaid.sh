#!/bin/bash
# Bug: W161
# State: mended
# Promised: as a superuser, `import` and `cutover` store "an application's own settings in postgresql.conf" for the database (the import's LIMITS.md).
# If that file was saved since the last reload, for any reason, `import` leaves them behind without a word, and `cutover` removes those that the first
# copy had stored. Settings of the server's command line, as in a container, are never brought. The control has a file that was loaded. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "SET app.vat = ''" -c "ALTER SYSTEM SET app.vat = '0.21'" && ctl pg restart || exit 2
for it in control followed edited given; do q "$SOURCE/postgres" -c "CREATE DATABASE $it" && q "$SOURCE/$it" -c "
    CREATE TABLE price (net numeric PRIMARY KEY); INSERT INTO price VALUES (100);
    CREATE VIEW gross AS SELECT net * (1 + coalesce(current_setting('app.vat', true), '0')::numeric) AS amount FROM price" || exit 2; done
same() { local there here; tm "$1" "$SOURCE/$2" >"$DIR/said" 2>&1 || { grep '^error.*app.vat' "$DIR/said" && return; cat "$DIR/said"; exit 2; }
    there=$(q "$SOURCE/$2" -c "TABLE gross") && here=$(q "${OLTP%/*}/$2" -c "TABLE gross") || exit 2
    grep app.vat "$DIR/said"; echo "$2: $there at the source, $here in the copy"; [ "$there" = "$here" ]; }
same import control && follow followed || exit 2
# A file's time is in whole seconds.
until [ "$(q "$SOURCE/postgres" -c "SELECT now() > pg_conf_load_time() + '2s'")" = t ]; do sleep 0.2; done
q "$SOURCE/postgres" -c "ALTER SYSTEM SET max_wal_senders = 20" || exit 2
same import edited || bad "import left the setting behind, after an unrelated ALTER SYSTEM that waits for a restart"
same cutover followed || bad "cutover removed the setting that the first copy had stored"
q "$SOURCE/postgres" -c "ALTER SYSTEM RESET ALL" && ctl pg restart -o "-c app.vat=0.21" || exit 2
same import given || bad "import left a setting of the command line behind"
exit $FAILED

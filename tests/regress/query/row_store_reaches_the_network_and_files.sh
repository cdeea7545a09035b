#!/bin/bash
# Bug: S20
# State: mended
# Promised: analytic SQL reads no file and reaches no network, even for a superuser (P192), and the row store has no side effects (P120).
# Happens: a volatile compiled function is not refused if it is SECURITY DEFINER or has a SET clause. dblink's own dblink_connect_u is one, as installed.
# Once a search_path is pinned on dblink_exec, as linters advise, a query on the analytic endpoint writes to a lasting table.
# All connections go to this script's own cluster, and the file is its own.
. "$(dirname "$0")/../lib.sh"
up
echo -n words >"$DIR/file"; chmod 644 "$DIR/file"
q "$OLTP" -c "CREATE EXTENSION dblink; CREATE TABLE t (a int)" \
    -c "CREATE FUNCTION slurp(text) RETURNS text LANGUAGE internal VOLATILE STRICT AS 'pg_read_file_all'" || exit 2
ask() { q "$OLAP" -c "SET client_min_messages = error" -c "SELECT $1" 2>&1; }
WRITE="dblink_exec('$OLTP', 'INSERT INTO t VALUES (1)')" READ="slurp('$DIR/file')"
for call in "dblink_connect('$OLTP')" "$WRITE" "$READ"; do [[ $(ask "$call") == *"not supported"* ]] || { echo "control: ${call%%(*} is not refused"; exit 2; }; done

[ "$(ask "dblink_connect_u('$OLTP')")" != OK ] || bad "dblink_connect_u opened a connection from the query node; expected 0A000"
q "$OLTP" -c "ALTER FUNCTION dblink_exec(text, text) SET search_path = public; ALTER FUNCTION slurp SET search_path = public" || exit 2
ask "$WRITE" >/dev/null
[ "$(q "$OLTP" -c 'SELECT count(*) FROM t')" = 0 ] || bad "dblink_exec on the analytic endpoint inserted a row; expected 0A000"
[ "$(ask "$READ")" != words ] || bad "a file of the query node's machine was read; expected 0A000"
exit $FAILED

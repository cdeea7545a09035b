#!/bin/bash
# Bug: B777
# State: mended
# Promised: in a query node's log, what a client wrote is "in quotes and with escapes, so that it cannot pass for a line or a field" (session/record.rs),
# and a failed statement is there "without its constants" (journal 377). What happens: if a query that the row store answers is timed out, that
# PostgreSQL writes its text into the same log as it came: constants, carriage returns and a terminal's escapes. The control: the same text in a query of the engine's.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT g AS n, g::text AS word FROM generate_series(1, 30000) g; GRANT SELECT ON t TO u;
CREATE FUNCTION slow(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..1000000 LOOP NULL; END LOOP; RETURN $1; END $$;
SQL
log=$DIR/c/logs/query-1.log
try() { local found
    q "$U_OLAP" -c "SET statement_timeout = '5s'" -c "SELECT $2 AND '$1-constant"$'\r\e[2K'"$1 is no line of the node' <> a.word" 2>&1 | grep -q "statement timeout" || exit 2
    sleep 3; grep -q 'fails:.*57014' "$log" || exit 2
    found=$(grep -a -e "$1-constant" -e $'\e\\[2K'"$1" "$log" | cat -v); [ -z "$found" ] || { echo "the log has: $found"; return 1; }; }
try control "count(*) FROM t a, t b, t c WHERE a.word < b.word || c.word" || exit 2
echo "control: the engine's query is logged without its constant"
try other "count(*) FROM t a WHERE slow(n) > 0" || bad "the row store's query is logged as the client wrote it"
exit $FAILED

#!/bin/bash
# Bug: S720
# State: mended
# Promised: a query node's log has a failed statement only without its constants, and what a client wrote in quotes and with escapes (S720, B777).
# What happens: when the row store's query is timed out, that PostgreSQL still logs the CONTEXT, which has a function's dynamic SQL with the
# client's argument, raw. And a stored log_min_error_statement = error, PostgreSQL's default, brings back the whole statement.
# The control: a plain query of the row store's, which is timed out.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT g AS n, g::text AS word FROM generate_series(1, 30000) g; GRANT SELECT ON t TO u;
CREATE FUNCTION slow(int) RETURNS int STABLE LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..1000000 LOOP NULL; END LOOP; RETURN $1; END $$;
CREATE FUNCTION report(text) RETURNS int STABLE LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN
    EXECUTE format('SELECT count(*) FROM t WHERE word <> %L AND slow(n) > 0', $1) INTO r; RETURN r; END $$;
SQL
try() { q "$U_OLAP" -c "SET statement_timeout = '4s'" -c "SELECT $2'$1-constant"$'\r\e[2K'"forged')" 2>&1 | grep -q "statement timeout" || exit 2
    sleep 3; ! grep -a "$1-constant" "$DIR/c/logs/query-1.log" | cat -v | grep .; }
PLAIN="count(*) FROM t WHERE slow(n) > 0 AND word <> ("
try control "$PLAIN" || exit 2
try dynamic "report(" || bad "a function's argument is in the log, as the client wrote it"
q "$OLTP" -c "ALTER ROLE u SET log_min_error_statement = error" || exit 2
try stored "$PLAIN" || bad "with a stored log_min_error_statement, the statement is in the log as the client wrote it"
exit $FAILED

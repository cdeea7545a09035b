#!/bin/bash
# Bug: B168
# State: mended
# CI: no
# Promised: error codes are PostgreSQL's (P175), and one session does not alter another's.
# Happens: one query of an ordinary role raises notices with 10,000 codes. From then on, until the query node is restarted, every error of the row store
# whose code the node had not yet seen reaches every session as P0001.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE SCHEMA u AUTHORIZATION u" || exit 2
q "$U_OLTP" <<'SQL' || exit 2
CREATE FUNCTION talk() RETURNS int LANGUAGE plpgsql AS $$BEGIN FOR n IN 80000..89999 LOOP RAISE NOTICE 'x' USING ERRCODE = n::text; END LOOP; RETURN 1; END$$;
SQL
code() { q "$OLAP" -v VERBOSITY=sqlstate -c "SELECT to_tsvector('a'), $1" 2>&1 | sed -n 's/^ERROR: *//p'; }
[ "$(code "'a b'::tsquery::text::int")" = 42601 ] || { echo "control fails"; exit 2; }
[ "$(code "length(to_tsvector('cat')) + 2147483647")" = 22003 ] || { echo "control fails"; exit 2; }
q "$U_OLAP" -c "SELECT talk()" >/dev/null 2>&1
got=$(code "1 / length(to_tsvector(''))")
[ "$got" = 22012 ] || bad "another role's division by zero: expected 22012, got $got"
exit $FAILED

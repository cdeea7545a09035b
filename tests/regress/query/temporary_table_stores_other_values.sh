#!/bin/bash
# Bug: W128
# State: mended
# Promised: a temporary table holds the values that PostgreSQL would store (P117).
# Happens: when the row store runs the query of an INSERT, a cast to pg_catalog.bpchar cuts the text to one letter.
# And COPY FROM in another encoding than UTF8 converts escaped bytes, and misses a NULL string beyond ASCII.
. "$(dirname "$0")/../lib.sh"
up; export PGCLIENTENCODING=UTF8
q "$OLTP" -c "CREATE FUNCTION same(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN \$1; END'" || exit 2
stored() { printf "$3" | q "$1" -c "SET client_min_messages = error" -c "CREATE TEMP TABLE t (a text)" -c "$2" -c "SELECT coalesce(a, 'null') FROM t" 2>&1; }
control() { [ "$(stored "$OLAP" "$2" "$3")" = "$1" ] || { echo "control fails: $2"; exit 2; }; }
check() { [ "$(stored "$OLTP" "$2" "$3")" = "$1" ] || exit 2
          # shellcheck disable=SC2155
          local got=$(stored "$OLAP" "$2" "$3"); [[ $got == "$1" || $got == ERROR* ]] || bad "$2: expected $1, got $got"; }
control abc "INSERT INTO t SELECT same('abc')::bpchar" ''
check abc "INSERT INTO t SELECT same('abc')::pg_catalog.bpchar" ''
control é "COPY t FROM STDIN" '\\303\\251\n'
check é "COPY t FROM STDIN (ENCODING 'latin1')" '\\303\\251\n'
control null "COPY t FROM STDIN (FORMAT csv, NULL 'néant')" 'néant\n'
check null "COPY t FROM STDIN (FORMAT csv, NULL 'néant', ENCODING 'latin1')" 'n\351ant\n'
exit $FAILED

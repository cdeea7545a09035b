#!/bin/bash
# Bug: W290
# State: mended
# Promised: PostgreSQL's answer or an error (P34). A domain that e56d42f9 has catalogued keeps W266 after the upgrade, at `latest` and after checkpoints too,
# if it has a collation of its own over a domain with another.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"; . "$HERE/lib/stored.sh"
by_e56d42f9() { q "$OLTP" -c "CREATE DOMAIN word AS text COLLATE \"en-x-icu\"; CREATE DOMAIN early AS word COLLATE \"C\" CHECK (VALUE < 'b');
    CREATE DOMAIN late AS word COLLATE \"default\" CHECK (VALUE > 'b'); CREATE TABLE t AS SELECT text 'C' AS s" && tm checkpoint >/dev/null 2>&1; }
stored by_e56d42f9; up; q "$OLTP" -c "CREATE TABLE later ()" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
control "TABLE t;"; same "SELECT s::early FROM t;"; same "SELECT s::late FROM t;"
exit $FAILED

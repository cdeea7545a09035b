#!/bin/bash
# Bug: W122
# State: mended
# Promised: PostgreSQL's answer or a clear error, and no value is rounded or dropped (P34, P35, P212).
# Happens: a virtual column's value that is too long for its type is cut short without a word. PostgreSQL takes the row, and fails the read with 22001.
. "$(dirname "$0")/../lib.sh"
up --postgres 18
q "$OLTP" -c "CREATE TABLE item (kind text, n int, code varchar(6) GENERATED ALWAYS AS (kind || '-' || n::text))" \
    -c "INSERT INTO item VALUES ('ab', 100), ('ab', 1001)" || exit 2
ask() { q "$1" -v VERBOSITY=sqlstate -c "SET client_min_messages = error" -c "SELECT code FROM item WHERE n = $2" 2>&1; }
[[ $(ask "$OLAP" 100) == ab-100 && $(ask "$OLTP" 1001) == *22001 ]] || exit 2
got=$(ask "$OLAP" 1001)
[[ $got == *22001 || $got == *0A000 ]] || bad "expected 22001, got $got"
exit $FAILED

#!/bin/bash
# Bug: B166
# State: mended
# CI: no
# Promised: the analytic endpoint computes virtual columns (P212), and CASE, COALESCE and FILTER protect what comes later in them (P177).
# Happens: a virtual column is computed for every row, before they are. So is a computed column of a view. PostgreSQL answers each of these.
. "$(dirname "$0")/../lib.sh"
up --postgres 18
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE line (total int, quantity int, unit int GENERATED ALWAYS AS (total / quantity));
INSERT INTO line VALUES (100, 5), (0, 0);
CREATE VIEW priced AS SELECT quantity, total / quantity AS unit FROM line;
SQL
ask() { q "$1" -v VERBOSITY=verbose -c "SET client_min_messages = error" -c "$2" 2>&1; }
[ "$(ask "$OLAP" "SELECT sum(CASE WHEN quantity <> 0 THEN total / quantity END) FROM line")" = 20 ] || exit 2
for from in line priced; do
    for value in "sum(CASE WHEN quantity <> 0 THEN unit END)" "sum(unit) FILTER (WHERE quantity <> 0)" "sum(coalesce(nullif(quantity, 5), unit))"; do
        [ "$(ask "$OLTP" "SELECT $value FROM $from")" = 20 ] || exit 2
        got=$(ask "$OLAP" "SELECT $value FROM $from")
        [[ $got == 20 || $got == *0A000* ]] || bad "SELECT $value FROM $from: expected 20, got $got"
    done
done
exit $FAILED

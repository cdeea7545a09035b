#!/bin/bash
# Bug: S21
# State: mended
# Promised: today's grants hold at every position (P114), and a view lends its owner's rights only where it means what it means today.
# Happens: a virtual column is changed to mask a column on which the role never had a grant. At an earlier position the role still gets the
# old expression, through a view and from the row store. The same change to a view or a function is refused there.
. "$(dirname "$0")/../lib.sh"
up --postgres 18; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE card (number text, shown text GENERATED ALWAYS AS (number) VIRTUAL); INSERT INTO card VALUES ('1234-5678');
CREATE VIEW by_column AS SELECT shown FROM card;
CREATE VIEW by_itself AS SELECT number AS shown FROM card;
CREATE FUNCTION once() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; END';
GRANT SELECT ON by_column, by_itself TO u; GRANT SELECT (shown) ON card TO u;
SQL
THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
q "$OLTP" -c "ALTER TABLE card ALTER shown SET EXPRESSION AS (right(number, 4))" -c "CREATE OR REPLACE VIEW by_itself AS SELECT right(number, 4) AS shown FROM card" || exit 2
at() { q "$U_OLAP" -c "SET client_min_messages = error" -c "SET tidemark.read_at = '$1'" -c "SELECT shown FROM $2" 2>&1; }
[[ $(at latest by_column) == 5678 && $(at "$THEN" by_itself) != 1234-5678 ]] || exit 2
for from in by_column "once(), card"; do
    [ "$(at "$THEN" "$from")" != 1234-5678 ] || bad "SELECT shown FROM $from gave 1234-5678 at $THEN; expected 5678, 42501 or 0A000"
done
exit $FAILED

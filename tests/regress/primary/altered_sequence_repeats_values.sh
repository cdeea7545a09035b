#!/bin/bash
# Bug: W10
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A sequence does not repeat a value that a client has seen", and "a handover loses nothing". ALTER TABLE ... SET LOGGED (the usual
# end of a bulk load) and ALTER SEQUENCE ... START WITH log the sequence's page with a count of values that are "logged ahead" and are
# not. The next 32 values or fewer are never logged, and come again after a handover or a clean restart, where stock PostgreSQL has
# them on disk. Then ids are doubled, or INSERTs fail on the primary key. The table "plain" is the control.
up
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE plain (id bigint GENERATED ALWAYS AS IDENTITY);
CREATE UNLOGGED TABLE loaded (id bigint GENERATED ALWAYS AS IDENTITY);
CREATE TABLE altered (id bigserial);
SELECT format('INSERT INTO %s SELECT FROM generate_series(1, 1000)', t) FROM unnest('{plain,loaded,altered}'::text[]) t \gexec
ALTER TABLE loaded SET LOGGED;
ALTER SEQUENCE altered_id_seq START WITH 10;
SELECT format('INSERT INTO %s SELECT FROM generate_series(1, 10)', t) FROM unnest('{plain,loaded,altered}'::text[]) t \gexec
CHECKPOINT;
SQL
tm checkpoint >/dev/null 2>&1 && tm handover >/dev/null 2>&1 || exit 2
for table in plain loaded altered; do
    highest=$(q "$OLTP" -c "SELECT max(id) FROM $table") && next=$(q "$OLTP" -c "INSERT INTO $table DEFAULT VALUES RETURNING id") || exit 2
    echo "$table: ids up to $highest are committed, and the next is $next"
    [ "$next" -gt "$highest" ] || bad "$table has the id $next twice"
done
exit $FAILED

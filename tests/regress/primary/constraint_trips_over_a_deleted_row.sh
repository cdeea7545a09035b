#!/bin/bash
# Bug: B424
# State: mended
# Promised: statements run as in PostgreSQL. What happens: a migration deletes the rows that an index cannot take, and then makes that index by ALTER TABLE.
# The horizon has not caught up, so the build still meets the deleted rows, and fails. The control is CREATE INDEX, which waits for the horizon.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --set autovacuum=off
q "$OLTP" -c "CREATE TABLE parent (x text) PARTITION BY LIST (x); CREATE INDEX ON parent ((x::int))" || exit 2
failures() { local count=0
    for _ in {1..10}; do
        q "$OLTP" -c "SET client_min_messages = error; DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT string_agg(md5(n::text), '') AS x FROM generate_series(1, 200) n" || exit 2
        q "$OLTP" -c "DELETE FROM t" -c "$1" 2>>"$DIR/errors" || count=$((count + 1))
    done; echo $count; }
[ "$(failures "CREATE UNIQUE INDEX ON t (x)")" = 0 ] || exit 2
for sql in "ALTER TABLE t ADD UNIQUE (x)" "ALTER TABLE parent ATTACH PARTITION t DEFAULT"; do
    count=$(failures "$sql"); [ "$count" = 0 ] || bad "$sql failed $count times of 10: $(grep ERROR "$DIR/errors" | tail -n 1 | cut -c-100)"
done
exit $FAILED

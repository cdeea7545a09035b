#!/bin/bash
# Bug: B166
# State: mended
# CI: no
# A cursor gives no row until all are computed and sorted, if a CASE uses a view's column that has arithmetic.
# So a preview of a large result times out, or fills the room for spilling. The control has no CASE.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE item AS SELECT g AS id, g % 7 AS kind FROM generate_series(1, 100000) g;
    CREATE VIEW pair AS SELECT a.kind, a.id + b.id AS total FROM item a JOIN item b USING (kind)" || exit 2
preview() { q "$1" -c "SET statement_timeout = '10s'; BEGIN; DECLARE c CURSOR FOR SELECT $2 FROM pair" -c "FETCH 10 FROM c" >/dev/null; }
GUARDED="CASE WHEN kind > 0 THEN total END"
preview "$OLTP" "$GUARDED" && preview "$OLAP" "kind, total" || exit 2
preview "$OLAP" "$GUARDED" || bad "the first ten rows did not come"
exit $FAILED

#!/bin/bash
# Bug: B175
# State: mended
# CI: no
# Promised: analysts get the row store's results at the same position.
# pg_surgery's heap_force_freeze brings back a deleted row that has a long value. The row store reads it, also after a handover.
# Analysts can no longer read its table at all ("a value lacks some of its chunks"), even without that column.
# Control: the same for a row with a short value. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}"
q "$OLTP" -c "CREATE EXTENSION pg_surgery; CREATE TABLE note (id int, body text);
    INSERT INTO note VALUES (1, 'short'), (2, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 200) g)), (3, 'kept')" || exit 2
bring_back() { q "$OLTP" -c "DELETE FROM note WHERE id = $1" && [ "$(q "$OLAP" -c "SELECT count(*) FROM note")" = 2 ] &&
    q "$OLTP" -c "SELECT heap_force_freeze('note', '{\"(0,$1)\"}')" >/dev/null || exit 2; }
rows() { q "$1" -c "SELECT count(*), sum(length(body)) FROM note" 2>&1; }
bring_back 1; [ "$(rows "$OLAP")" = '3|6409' ] || { echo "the control failed"; exit 2; }
bring_back 2; tm handover >/dev/null 2>&1; [ "$(rows "$OLTP")" = '3|6409' ] || exit 2
got=$(q "$OLAP" -c "SELECT count(*) FROM note" 2>&1); [ "$got" = 3 ] || bad "analysts should count 3 rows, and get: $got"
exit $FAILED

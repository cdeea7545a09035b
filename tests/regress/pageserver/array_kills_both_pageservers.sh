#!/bin/bash
# State: mended
# CI: no
# One row of 400 kB, from a role with INSERT on a table that has a numeric[] column. Needs about 20 GB of memory.
. "$(dirname "$0")/../lib/base.sh"; up --query-nodes "${QUERY_NODES:-0}"; role
q "$OLTP" -c "CREATE TABLE t (a numeric[]); GRANT INSERT ON t TO u"
q "$U_OLTP" -c "INSERT INTO t SELECT array_fill(1e4000::numeric, ARRAY[2900000])"
echo "stored in $(q "$OLTP" -c 'SELECT pg_column_size(a) FROM t') bytes"
if ! watch 150 14000; then
    tm down --now >/dev/null 2>&1; timeout --foreground -s KILL 20 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1; echo "restarted: status $?"
    watch 150 14000
    timeout 20 psql -XqAt "$OLTP" -c "SELECT count(*) FROM pg_description" || bad "a read on the transaction endpoint gets no answer"
fi
exit $FAILED

#!/bin/bash
# State: mended
# CI: no
# One JSON document of 70 kB, such as an application stores for its users, and then a fresh read of another table.
. "$(dirname "$0")/../lib/base.sh"; up; role
q "$OLTP" -c "CREATE TABLE t (doc jsonb); CREATE TABLE other (n int); GRANT INSERT ON t TO u; GRANT SELECT ON other TO u"
for _ in $(seq "${ROWS:-1}"); do echo "INSERT INTO t VALUES ('[$(printf '1e131071,%.0s' $(seq 7900))0]');"; done | q "$U_OLTP"
echo "stored in $(q "$OLTP" -c 'SELECT sum(pg_column_size(doc)) FROM t') bytes"; start=$SECONDS
until q "$U_OLAP" -c "SELECT count(*) FROM other" >/dev/null 2>"$DIR/err"; do
    [ $FAILED = 1 ] || bad "$(head -c 230 "$DIR/err")"; [ $((SECONDS - start)) -lt 400 ] || break
done
echo "latest was away for $((SECONDS - start)) s; peak memory of a pageserver $(peak_mb pageserver-1) MB"
exit $FAILED

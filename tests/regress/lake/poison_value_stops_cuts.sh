#!/bin/bash
# State: mended
# CI: no
# A role with INSERT on one table stores one value that PostgreSQL prints but would not read back.
# VALUE and TYPE choose another, such as TYPE=timetz VALUE="'12:00+00'::timetz AT TIME ZONE 'UTC+20'".
. "$(dirname "$0")/../lib/base.sh"; up; role
q "$OLTP" -c "CREATE TABLE t (n int, at ${TYPE:-timestamp(0)}); GRANT INSERT ON t TO u; CREATE TABLE other (n int)"
q "$U_OLTP" -c "INSERT INTO t VALUES (0, ${VALUE:-'294276-12-31 23:59:59.9'})"
for n in $(seq 10); do   # Eight small files are merged.
    q "$OLTP" -c "INSERT INTO t VALUES ($n, NULL); INSERT INTO other VALUES ($n)"
    timeout 40 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 || { bad "no cut of any table after round $n"; break; }
done
problems
[ "$(q "$OLAP" -c 'SELECT max(at) FROM t')" = "$(q "$OLTP" -c 'SELECT max(at) FROM t')" ] || bad "the two views differ"
if [ $FAILED = 1 ]; then
    tm down >/dev/null 2>&1; up
    timeout 40 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 || bad "still no cut after a restart"
    q "$OLTP" -c "DELETE FROM t WHERE n = 0"
    timeout 70 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 || bad "still no cut after the row is deleted"
    q "$OLTP" -c "VACUUM FULL t"
    timeout 70 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 && echo "VACUUM FULL cures it"
fi
exit $FAILED

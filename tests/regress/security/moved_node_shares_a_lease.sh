#!/bin/bash
# Bug: S19
# State: mended
# S19. While a query node is being moved, its old and new processes share one lease. CONTROL=1 starts no new one.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1; role
q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" -c "GRANT SELECT ON t TO u" && q "$U_OLAP" -c "TABLE t" >/dev/null || exit 2
if [ -z "${CONTROL:-}" ]; then
    old=$(st "n['query-1']['address'].split(':')[1]") new=$((${PORT:-7400} + 90))
    sed "s/:$old\"/:$new\"/; s/:$((old + 1))\"/:$((new + 1))\"/; s|nodes/query-1|nodes/moved|" "$DIR/c/config/query-1.toml" >"$DIR/moved.toml"
    mkdir "$DIR/c/nodes/moved"; "$BIN" query --config "$DIR/moved.toml" 2>"$DIR/moved.log" & MOVED=$!
    sleep 3; q "${U_OLAP/:$old/:$new}" -c "TABLE t" >/dev/null || exit 2
fi
QUERY=$(st "n['query-1']['pids'][0]")
OTHERS=$(st "*[x['pids'][0] for x in n.values() if x['role'] in ('pageserver', 'safekeeper', 'primary')]")
{ echo "SET tidemark.read_at = available; SELECT n + 1 FROM t;"; until [ -e "$DIR/go" ]; do sleep 0.1; done; echo "TABLE t;"; } | psql -XqAt "$U_OLAP" >"$DIR/out" & READER=$!
sleep 1; kill -STOP $QUERY
# More than its sockets hold, so that the REVOKE is not waiting there.
for i in $(seq 30); do q "$OLTP" -c "CREATE TABLE filler$i AS SELECT md5(random()::text) FROM generate_series(1, 30000)"; done
began=$SECONDS; q "$OLTP" -c "REVOKE SELECT ON t FROM u" || exit 2; echo "REVOKE took $((SECONDS - began)) s"
kill -STOP $OTHERS; kill -CONT $QUERY
touch "$DIR/go"; wait $READER; grep -x 42 "$DIR/out" && bad "the right is honoured after REVOKE has returned"
kill -CONT $OTHERS; [ -z "${MOVED:-}" ] || kill -9 $MOVED
exit "$FAILED"

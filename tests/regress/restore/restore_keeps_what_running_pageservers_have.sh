#!/bin/bash
# Bug: L65
# State: mended
# The store stalls, and all safekeepers' disks are lost under a running cluster of two shards. The pageservers have the commits since,
# in memory. `restore` must keep those, and the bucket alone must then do.
# Cases: BY=dir, BY=config
. "$(dirname "$0")/../lib.sh"
SUM=$(printf 'SELECT count(*) FROM t%s WHERE a > 0 UNION ALL ' {1..6}); SUM="SELECT sum(count) FROM ($SUM SELECT 0) it"
insert() { for n in {1..6}; do echo "INSERT INTO t$n SELECT generate_series($1, $1 + 99);"; done | q -1 "$OLTP" -f - || exit 2; }
up --shards 2 --replicas 1
for n in {1..6}; do q "$OLTP" -c "CREATE TABLE t$n (a int PRIMARY KEY)" || exit 2; done
tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
insert 1; FIRST=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()"); insert 101
[ "$(q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "$SUM")" = 1200 ] || exit 2
for n in 1 2 3; do tm node stop safekeeper-$n 2>/dev/null; rm -r "$DIR/c/nodes/safekeeper-$n"; done
if [ "${BY:-dir}" = dir ]; then tm restore >/dev/null || exit 2; else
    tm store-faults --clear >/dev/null 2>&1
    "$BIN" --dir "$DIR/none" restore --config "$DIR/c/config/gateway-1.toml" --destroyed safekeeper-1,safekeeper-2 2>&1 | tee "$DIR/said"
    tm down --now 2>/dev/null; sed -i "s/^epoch = 0$/$(grep -o 'epoch = [0-9]*' "$DIR/said")/" "$DIR/c/cluster.toml"
    for it in store-1 safekeeper-{1,2,3}; do tm node start "$it" 2>/dev/null; done
fi
up; tm checkpoint >/dev/null && tm verify >/dev/null || bad "the restored cluster is not whole"
tm down && rm -r "$DIR/c/nodes" || exit 2
up; GOT="$(q "$OLTP" -c "$SUM") $(q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "$SUM")"
[ "$GOT" = "1200 1200" ] || { bad "the pageservers had 1200 rows, and the endpoints give $GOT"; exit 1; }
tm restore --to "$FIRST" --into "$DIR/k" --port $((${PORT:-7400} + 100)) >/dev/null && tm down --now && rm -r "$DIR/c" && mv "$DIR/k" "$DIR/c" || exit 1
up; [ "$(q "$OLTP" -c "$SUM")" = 600 ] || bad "a position whose log was never archived has other rows"
exit $FAILED

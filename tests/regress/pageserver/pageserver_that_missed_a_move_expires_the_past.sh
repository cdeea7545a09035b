#!/bin/bash
# Bug: L69
# State: mended
# Every position within the retention can be read. The primary and the query node move, and the retention goes from 5 s to a day.
# The pageserver's machine has not restarted its nodes, so it reaches none with the new file, and expires the past by its own.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
STAY=2:safekeeper-1,store-1,pageserver-1
TOP='options = ["--retention", "5s"]' found $STAY 3:gateway-1,primary-1,query-1
cp "$DIR/m2/pageserver-1.toml" "$DIR/old.toml"
stop {gateway,primary,query}-1@3; prepare $STAY 4:gateway-1,primary-1,query-1 || exit 2; install
mv "$DIR/old.toml" "$DIR/m2/pageserver-1.toml"; restart pageserver-1@2 || exit 2
OLTP=$(st "s['oltp_url']"); OLAP=$(st "s['olap_url']")
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS a" && position=$(within 60 checkpoint 2>/dev/null) || exit 2
end=$((SECONDS + 30))
while [ $SECONDS -lt $end ]; do q "$OLTP" -c "INSERT INTO t VALUES (0)" && within 60 checkpoint >/dev/null 2>&1 || exit 2; sleep 1; done
got=$(q "$OLAP" -c "SET tidemark.read_at = '$position'" -c "SELECT count(*) FROM t" 2>&1)
[ "$got" = 100 ] || bad "$got"
exit $FAILED

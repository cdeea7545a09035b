#!/bin/bash
# Bug: B68
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B68. A new table takes longer to publish than a cut waits, as on a busy machine. `checkpoint --compact` must image it all the same.
up --replicas 1 --memory-table 4MB --pageserver-disk 45000000
hold=$DIR/c/nodes/pageserver-1/hold-transcoder
seq -s, 16384 16999 >"$hold"
q "$OLTP" -c "CREATE TABLE t AS SELECT n, (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63)) FROM generate_series(1, 130000) n" || exit 2
tm checkpoint --compact >/dev/null & compaction=$!
end=$((SECONDS + 120))
until tm status --json | grep -q "it is being written"; do [ $SECONDS -lt $end ] || exit 2; sleep 0.2; done
q "$OLTP" -c "SELECT pg_current_xact_id()" >/dev/null; rm "$hold"
wait $compaction || bad "checkpoint --compact fails"
metric() { curl -s "$(st "n['pageserver-1']['metrics_url']")" | awk -v name="tidemark_pageserver_$1" '$1 == name {print $2}'; }
[ "$(metric table_images_total)" -gt 0 ] || bad "the table was not imaged"
exit $FAILED

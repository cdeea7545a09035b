#!/bin/bash
# Bug: W900
# State: mended
# Cases: PG=15, PG=18
# Promised: under tidemark.offload, "where the answer could differ, the primary runs the query".
# What happens: an enum's values come back as labels, and are looked up when they arrive. If a migration has given a label to another value meanwhile,
# that other value is stored, with no error or notice. The control: the same steps with offload off.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up
must "CREATE TABLE pad AS SELECT generate_series(1, 2000) n"
# Prints the table's value and its copy's. With offload on, the node is held in its query until the migration has committed.
try() { local copier node; node=$(pids query-1)
    must "CREATE SCHEMA s$1" "CREATE TYPE s$1.state AS ENUM ('open', 'closed')" "CREATE TABLE s$1.t AS SELECT 'closed'::s$1.state AS state"
    q "$OLTP" -c "SET tidemark.offload = $1" -c "CREATE TABLE s$1.copy AS SELECT state, (SELECT max(md5((a.n * 10000 + b.n)::text)) FROM pad a, pad b) FROM s$1.t" 2>"$DIR/said" & copier=$!
    if [ "$1" = on ]; then until curl -s "$METRICS" | grep -q '^tidemark_query_running.* [1-9]'; do kill -0 $copier || exit 2; done; sleep 0.2; kill -STOP "$node"; else sleep 0.5; fi
    must "ALTER TYPE s$1.state RENAME VALUE 'closed' TO 'cancelled'; ALTER TYPE s$1.state ADD VALUE 'closed'"
    kill -CONT "$node"; wait $copier || exit 2
    sql "SELECT t.state, copy.state FROM s$1.t, s$1.copy"; }
METRICS=$(st "n['query-1']['metrics_url']")
[ "$(try off)" = "cancelled|cancelled" ] || exit 2; echo "ok: the control"
GOT=$(try on) || exit 2
[ "$GOT" = "cancelled|cancelled" ] || bad "the table has '${GOT%|*}', and its copy '${GOT#*|}'. Notices: $(wc -l <"$DIR/said")"
exit $FAILED

#!/bin/bash
# Bug: W900
# State: mended
# Cases: PG=15, PG=18
# Promised: under tidemark.offload, "where the answer could differ, or the node fails, the primary runs the query" (docs/sql.md, W900).
# What happens: if a label is simply renamed meanwhile, enum_recv fails on the old one before the check is reached, and the statement ends with 22P02.
# The control: the same steps with offload off.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}"
q "$OLTP" -c "CREATE TABLE pad AS SELECT generate_series(1, 2000) n" || exit 2
METRICS=$(st "n['query-1']['metrics_url']"); NODE=$(st "n['query-1']['pids'][0]")
try() { local copier
    q "$OLTP" -c "CREATE SCHEMA s$1; CREATE TYPE s$1.state AS ENUM ('open', 'closed'); CREATE TABLE s$1.t AS SELECT 'closed'::s$1.state AS state" || exit 2
    q "$OLTP" -c "SET tidemark.offload = $1" -c "CREATE TABLE s$1.copy AS SELECT state, (SELECT max(md5((a.n * 10000 + b.n)::text)) FROM pad a, pad b) FROM s$1.t" & copier=$!
    if [ "$1" = on ]; then until curl -s "$METRICS" | grep -q '^tidemark_query_running.* [1-9]'; do kill -0 $copier || exit 2; done; sleep 0.2; kill -STOP "$NODE"; else sleep 0.5; fi
    q "$OLTP" -c "ALTER TYPE s$1.state RENAME VALUE 'closed' TO 'cancelled'" || exit 2
    kill -CONT "$NODE"; wait $copier; }
try off || exit 2
try on || bad "the offloaded statement has failed"
exit $FAILED

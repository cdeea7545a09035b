#!/bin/bash
# Bug: B779
# State: open
# Race: all the jobs may come to one replica
# Cases: PG=15, PG=18
# Promised: a replica is a stock hot standby. The only bound on `pg_dump --jobs` there is a transaction with over 64 subtransactions.
# What happens: with two replicas, as in the manual's example, it fails at `replica_url`, on an idle cluster: the gateway gives its workers
# to a replica that lacks the snapshot. The controls: one job, and one replica.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --read-replicas 1 --query-nodes 0 --pageserver-memory 2GB --primary-cache 64MB --set max_connections=100
use_servers_programs; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) n" || exit 2; URL=$(st "s['replica_url']")
dump() { rm -rf "$DIR/dump"; pg_dump -Fd -j "$1" -f "$DIR/dump" "$URL"; }
dump 4 || exit 2
up --read-replicas 2; sleep 6; dump 1 || exit 2
for _ in 1 2 3; do dump 4 2>"$DIR/error" || bad "$(head -n 1 "$DIR/error")"; done
exit $FAILED

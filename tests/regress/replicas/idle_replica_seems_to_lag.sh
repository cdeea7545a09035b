#!/bin/bash
# Bug: B779
# State: open
# Promised: a read replica "is a stock hot standby" (docs/replicas.md). No document names this difference.
# What happens: pg_last_wal_receive_lsn() is always null. Drivers and exporters take a standby for level when that equals pg_last_wal_replay_lsn(), and otherwise
# give the age of its last commit. So a level replica of a quiet cluster seems ever further behind. The control: just after a commit.
. "$(dirname "$0")/../lib.sh"
up --read-replicas 1 --query-nodes 0
REPLICA=$(st "s['replica_url']")
lag() { q "$REPLICA" -c "SELECT CASE WHEN pg_last_wal_receive_lsn() <= pg_last_wal_replay_lsn() THEN 0
    ELSE floor(extract(epoch FROM clock_timestamp() - pg_last_xact_replay_timestamp())) END"; }
q "$REPLICA" -c "SELECT" >/dev/null && q "$OLTP" -c "CREATE TABLE t (n int)" && [ "$(lag)" -lt 8 ] || exit 2
sleep 10
seconds=$(lag) || exit 2
[ "$seconds" -lt 8 ] && echo "ok: it is level" || bad "it seems $seconds s behind, and has received up to '$(q "$REPLICA" -c "SELECT pg_last_wal_receive_lsn()")'"
exit $FAILED

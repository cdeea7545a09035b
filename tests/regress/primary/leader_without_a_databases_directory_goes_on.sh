#!/bin/bash
# Bug: B195
# State: mended
# CI: no
# Promised: the primary's disk is only a cache. Damaged files cost a failover at most.
# A database's directory goes missing on the leader. It goes on leading, and tells each login that the database does not exist.
# Control: a login before the damage. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0
oid=$(q "$OLTP" -c "CREATE DATABASE shop" -c "SELECT oid FROM pg_database WHERE datname = 'shop'") || exit 2
q "${OLTP%/*}/shop" -c CHECKPOINT || exit 2
(cd "$(st "[x['dir'] for x in n.values() if x['state'] == 'leading'][0]")"/pgdata-*/base && rm -r "./${oid:?}") || exit 2
for _ in {1..30}; do said=$(q "${OLTP%/*}/shop" -c "SELECT 1" 2>&1) && exit 0; sleep 1; done
bad "after 30 s: $said; problems in the status: $(problems)"
exit $FAILED
